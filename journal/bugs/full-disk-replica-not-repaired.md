# A corrupt replica on a full disk was not repaired

**Found by** an independent tester of the data path (a model).

**Symptom.** In a full cluster, a replica with one flipped bit stayed corrupt after a read and a scrub.

**Cause.** Repair wrote off an incomplete replica on a full disk and planned a new copy, for which no disk had room.

**Fix.** If no disk can take a new copy, repair restores the replica in place, provided that its file already has the extent's length.

**Cost.** One query of the length every 30 s for each short replica on a full disk. After space is freed, that delay also applies to its repair.

**Tests.** `TestFullDiskIsRepairedInPlaceAndDoesNotGrow`.
