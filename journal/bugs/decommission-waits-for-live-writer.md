# A decommission waited for an extent that a live writer had abandoned

**Found by** an independent tester of the operator's tools (a model), as a regression of [another fix](decommission-drops-last-copy.md).

**Symptom.** After a lost zone and 12 s without a journal majority, the decommission of the zone's nodes had not ended after 110 s. It had taken 53 s before.

**Cause.** A down node's unexamined replica needs a reference scan, and that ran only for the extents of dead writers.

**Fix.** It also runs for an extent that repair has stopped and whose writer is up, if the disk's node is draining.

**Cost.** The scan's fences refuse the commit of an upload that still has bytes in such an extent.

**Test.** `TestDownNodeIsDrainedOfAnExtentThatItsLiveWriterHasAbandoned`.
