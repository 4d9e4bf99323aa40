# Three extent faults that had been fixed on an inferred cause

A developer (a model) tested the causes of [12 KiB that stayed under-replicated](../decisions/promise-test.md), [47 KB lost on every disk](rare-faults.md#an-unacknowledged-end-made-an-extent-unrecoverable)
and [13 false 507s](rare-faults.md#507-from-a-cluster-that-was-nearly-empty). Each cause gives its symptom, and no test found a remaining route.
The disks of the original runs are gone, so this does not prove that those runs had these causes. No product code changed.

## The lost end

`TestEveryPartlyWrittenLastBatchIsRepairedAfterTheLossOfAZoneAndADisk` puts an unacknowledged batch on each of the 14 nonempty proper subsets of the write replicas.
It seals with and without the second zone, and then empties the replicas of a zone and a disk.

| Build | Stuck, all zones up at the seal | Stuck, one zone down |
|---|---|---|
| Neither fix, as for the 12 KiB | 7 of 14 | 6 of 14 |
| Only the copy before the seal, as for the 47 KB | 0 | 6 of 14 |
| Only the cut of a lost batch | 0 | 0 |
| Both | 0 | 0 |

A stuck extent had no intact copy and 12,288 under-replicated bytes. The second row needs a zone outage before the loss, which the run with the 47 KB had.

The cut needs the batch's keys in the row. They are absent beyond 64 KiB of keys, and after a seal by an earlier release.
`TestClusterRecoversFromTheLossOfAnUnreferencedEndThatTheRowDoesNotDescribe` truncates an unreferenced end of about 48 KB on every disk of a whole cluster, with no keys in the row.
The cluster becomes healthy and keeps its object, since compaction now [reclaims damaged extents](../bugs/deleted-damaged-object-stays-unhealthy.md).

## The 507s

`TestNoSequenceOfOutagesDuringARefillGivesErrClusterFull` makes a needed disk down, slow or healthy before each of a refill's four attempts.
With the former rule, 8 of the 81 sequences give the error behind a 507: those in which the disk is down twice and then returns. Today none does.

By reading, every other route needs a disk that is short of bytes or inodes: the map's state, or a refused append. A failed measurement of the free space reports the disk as failed, not as full.
A 507 can still occur while one zone is full and another is down.
