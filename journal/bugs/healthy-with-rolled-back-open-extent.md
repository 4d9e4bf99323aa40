# Status was healthy while restored nodes lacked their copies of an open extent

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A zone returned from snapshots within 30 s of a PUT, and status was healthy with three copies. The loss of another zone and a disk then lost the object.

**Cause.** The row of an open extent has no length, so the check after a restart skipped it and still counted the disk as checked.

**Fix.** That check compares the disk with the longest write replica of each open extent, as measured 400 ms earlier so that appends in flight do not count.
A shorter disk stays unchecked, and the writer is asked to close the extent, after which the usual comparison and repair apply.

**Failed attempt.** The first version repeated the comparison for all open extents. Under a load that always delays some fifth copy, a disk would have stayed
unchecked (`TestExtentsOpenedAfterARestartDoNotKeepItsDisksUnchecked`). Only the extents that lagged at the first check now count.

**Cost.** The first scan after a restart or a change of leader takes 400 ms longer if an open extent has bytes. A file of an open extent that is deleted
under a running node is still found only after the close.

**Tests.** `TestRolledBackReplicaOfAnOpenExtentIsRepairedBeforeTheClusterIsHealthy`; `TestRestartWithIntactReplicasLeavesAnOpenExtentOpen` guards the ordinary restart.
