# After a restore, a moved object stayed unreadable although its source was intact

**Found by** a developer (a model), by reading. Another reproduced it in whole clusters under virtual time, not on real processes.

**Symptom.** The journals had a move that [the restored disks lacked](restore-with-a-newer-node-deletes-objects.md), and a dead frame before the source was damaged in every copy.
The object stayed unreadable for the four minutes of each run, and the files of the source remained.

**Cause.** Once a row had a `ReferenceEnd`, `checkTailReferences` used only that. A reference scan compares locations, so it does not see that a record references a lost copy of a frame.
Every restored or sealed row gets such a scan. So a seal, a returning replica and the check of a listed tail all took the source for a torn write.

**Fix.** The owners of the tail are checked in any case. The scan decides only for frames whose header or key verifies nowhere.

**Failed attempt.** With that change alone, compaction deleted the lengthened extent unread, since it had no intact replica and no reference. That lost the object.
So the fix depends on [compaction reading such an extent first](unprotected-source-of-lost-move.md).

**`cutLostLastBatch` is unchanged.** It ignores relocations too, since the keys in a row have no write IDs. But it changes only the row, and no disk deletes a file that is longer than
the length that was proven. The check of the tail then lengthens the row again. Before this fix it did not after a reference scan.

**Cost.** A tail behind a reference scan is read and looked up once more, so a seal with such a tail waits for the shards of its keys. No format changes.

**Tests.** `TestRestoreKeepsAMovedObjectWhoseSourceFollowsADamagedFrame`, `TestTailBeyondTheReferenceEndLengthensTheExtentOnlyIfItsRelocationIsLost`,
`TestSealAfterAReferenceScanKeepsTheSourceOfALostRelocationBehindDamage` and `TestCutOffSourceOfALostRelocationIsRestored` failed before.
`TestRebuildRepeatsTheCheckOfAReplicaTail` required that an intact, referenced frame is missed before the rebuild. It now damages that frame's header, so that only a scan can find it.
