# Independent test of erasure coding

A model that wrote none of the code read the encoder, the fragment store and reader, and their parts of repair, scrub and compaction. It then ran 9 or 12 server
processes with each data disk on its own tmpfs, and compared every object, whole and in a random range. No run served a wrong byte, and none lost an object within the guarantees.

## Faults fixed

A decode reads K times its range, and nothing bounded the number of decodes. Both faults need `--encode-after`.

- **Busy disks stayed busy.** A late read asked up to all other fragments, which made the next reads late.
- **A zone outage exceeded the memory limit.** The read budget counted the range, and not the inputs.

12 nodes with 12+9 and `--memory-limit 512MiB` served ranges of 8 MiB, on four cores that other clusters shared. Each figure is one run, so only large differences mean anything.

| Build | Disks of 5 MB/s, 16 clients | A zone down, 600 clients of one gateway |
|---|---|---|
| Replicas | 22 MB/s; 16 of 78 requests fail | 501 MB/s; peak RSS 432 MiB |
| Fragments, before | 2 MB/s; all 20 fail | 54 MB/s; 954 MiB |
| Bounded inputs; four hedges at a time, with a penalty if the late disk answers first | 4 MB/s; 5 of 24 fail | 149 MB/s; 421 MiB |
| Two hedges, with a penalty also if the decode is slow | 37 MB/s; none fails | 175 MB/s; 422 MiB |
| The penalty depends on the inputs that were used (kept) | 40 and 37 MB/s; none fails | 195 MB/s; 437 MiB |

In virtual time, a longer hedge delay alone gained nothing, and neither did four slots without a penalty for 32 clients. A decode that wins can still do harm, because it beats
one long queue by lengthening twelve others. The fourth build took a decode that had waited for a stalled input as a sign of load, and failed 3 of 253 objects with a paused zone and two stalled disks. The last failed none in four such runs.

The disks could supply 120 MB/s. Replicas reach less of that than fragments now do, and their hedges have no such bound either.

`checkFiveCopies` accepted fragments by their names, without reading the parity. It now compares each file with the encoding of the data fragments.

## Limits that the manual lacked

- **Two zones.** With one zone left, no encoded object was readable after a forced recovery. All were once the other zones had returned.
- **Snapshots of different instants.** With the five nodes of an extent's replicas restored from after its encoding, and the other seven from before, an unchanged object was lost, and the status said so.
  The replicas are dropped seconds after the switch. Keeping them for longer than a round of snapshots takes would prevent that.

## Tried without a find

| Trial | Result |
|---|---|
| 1,903 objects of 1 B to 20 MiB; a zone and two disks fail, and a third disk after the repair | All readable. The merges end. |
| Eight kills of a zone or of all nodes while fragments are written | All readable; no file is left over. |
| In each set, five fragments are swapped, deleted, truncated, zeroed or extended, and all others have corrupt sectors | 9 of 256 objects got 503 during the repair, and none after it. |
| Ten restores that mix journals, data disks or zones from before an encoding, after it, and after deletes and compaction | Every object that was never deleted was readable within a minute, and often got 500 until then. |
| A forced recovery from one zone whose journals precede the encoding | All readable 45 s after the other zones returned. |
| A decommission from 12+9 to 8+7, then the replacement of a dead zone, under reads | No read failed. |
| Full disks of 100 MB, and later a deletion of a third | Encoding frees them, after 98 attempts that lacked space. 9 MB were still due four minutes after the deletion. |
| A rolling upgrade from 0.3 with the flag; slow downloads across an encoding, a deletion and a zone outage | Nothing is encoded before the last node. The downloads finish. |
| The disks of each node come to share a device | Readable with a zone down. The extents stay under-replicated, and are not rewritten with a narrower code. |
| No flag | No fragment directory, and no byte is moved. |
| 120 simulation seeds with `-encode`, and 12 after the fix | All pass. |
| One round of the promise test with `-encode -power-loss`, after the fix | No violation in 57 faults, of which 9 were power losses. |

Not tried: 24 or more real nodes, disks that are not in memory, and more than 400 MB. The times to find a lost or reverted row grow with the number of files.
