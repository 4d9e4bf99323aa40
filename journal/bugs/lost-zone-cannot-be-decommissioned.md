# After the loss of a zone and a disk, extents stayed open and decommissions never ended

**Found by** two independent testers (models), of the operator's tools and of the data path.

**Symptom.** `tyto decommission` of the lost nodes kept printing `still holds 0 voters and 3 extents`, and status listed no problem.

**Cause.** A length became final only when two write replicas were fenced, and a zone and a disk hold three of the four. Nothing is dropped
from such a row, and status left it out once one seal had been tried.

**Fix.** When the writer is dead and no unfenced write disk is expected to return, or one of the extent's nodes is draining, the leader runs a reference scan. Its fences refuse every later commit,
so the seal then needs no quorum. The unfenced disks stay listed as unexamined, and [the scan's result](decommission-drops-last-copy.md) decides
whether their nodes may go. Status counts every extent whose seal is incomplete.

**Failed attempt.** Waiting until all unfenced nodes were draining passed with three concurrent commands, and hung with three consecutive ones.

**Cost.** One scan of all records. A draining node counts as a dead writer after 10 s of downtime instead of a minute, so a longer pause fails its uploads.

**Test.** `TestExtentIsSealedAfterThePermanentLossOfItsWriteReplicas`.
