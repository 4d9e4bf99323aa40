# After a node lost a disk in a crash, deleted bytes stayed for seven days

**Found by** a tester (a model). It probably explains the 333 MiB that one recorded run left after the deletion of all buckets.

**Symptom.** A writer crashed and returned with one empty disk. Three minutes after the deletion of every object, 200 MiB remained, and the status was healthy.

**Cause.** The seal could not fence the lost disk, which may have had acknowledged bytes beyond the recorded length. Compaction waited seven days for it.
That wait is [older](../decisions/late-replicas.md) than the reference scan, and was kept beside it.

**Fix.** The wait is gone, because the scan is a proof. It fences the extent in every shard and finds no reference beyond the length, so none can appear.
The bytes below the length are evacuated as usual. The failed disk's file is not deleted: if it returns, the orphan check needs its own proof, and
restores the row if a rebuild has brought a reference back. A rebuild before the deletion voids the scan.

| The hold stays while | The status says |
|---|---|
| A record references bytes beyond the length. No proof can exist: only that disk has them. | Data is lost, with the objects and `tyto lost`. |
| The disk has not failed, and its node is down. It is expected to return and be fenced. | A warning with the bytes, and `tyto decommission NAME`. |

**Cost.** None was measured. The checker of `test/record` no longer exempts such extents.

**Tests.** `TestI10ExtentIsKeptWhileAnUnexaminedReplicaCanReturn/failed`, `TestBytesThatAwaitAnUnexaminedNodeAreCounted`.
