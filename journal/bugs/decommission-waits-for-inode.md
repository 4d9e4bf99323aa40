# A disk without free inodes blocked the decommission of any node

**Found by** an independent tester (a model), in a review of [the fix that reports such a disk as full](no-inodes-gives-503.md). No release has the regression.

**Symptom.** After a crash of writers with extents on that disk, `tyto decommission` of another node stayed at "0 voters and 2 extents" while the status was healthy.
That of the disk's own node did not end either.

**Cause.** The disk is reachable but cannot store a fence, so it stays among the row's unexamined disks. Only the status exempted it. The planner retried the
fence before any drop, and a reachable unexamined disk always counted as needed. A draining disk did not count as full, and so lost the exemption.

**Fix.** Once a reference scan has shown that no record references bytes beyond the length, a drop goes before the fence of a full disk, draining or not.
With five durable copies, that disk is no longer needed. A down node is removed on the same proof. The fence is still retried, also after a failed restore,
because the replica may have the only intact copy of a block.

**Cost.** The failing fence delays the extent's next step by up to 30 s. A decommission now also starts the reference scan for such an extent of a live writer,
which fails that writer's uncommitted writes into it.

**Tests.** `TestNodeIsDrainedWithoutAFenceOnAFullDisk`. `TestFullDiskIsExaminedAfterAFailedRestore` guards the new order of the steps.
