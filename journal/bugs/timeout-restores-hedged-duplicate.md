# A timeout made a dead duplicate live again

**Found** by an independent tester (a model), as one warning `restored the missing row of a referenced extent` after a partition, without a restore or rebuild.
That run was not repeated. A simulated cluster gave the same warning with a hedged append and stalled disks.

**Cause.** The losing copy of a hedged append has the write ID of the committed one, so it looks like [the source of a move](restore-with-a-newer-node-deletes-objects.md).
`MarkLostRelocations` counted a replica that did not answer within 3 s as lost. With four such replicas, the orphan check restored the duplicate's row.

| The duplicate | Effect before the fix; the object stayed intact in each case |
|---|---|
| Intact | Unhealthy for 1 s. It got five copies, and was deleted again after 30 s. |
| Truncated | None. |
| Damaged in every copy | For 59 s, status reported `a block that is missing or damaged in every copy`. |
| Its disks fail after the restoration | An empty row stayed, as it does for 7 days for any failed, unexamined disk. The status was healthy. |

**Fix.** If replicas that the controller reports as up could still confirm the copy, the check returns `ErrUnavailable`. The frame is neither deleted nor restored, and the caller tries again.

**Unchanged.** A failed disk or a node that is reported as down still counts as lost, so the warning can follow an outage of four of five replicas.
The duplicate is then one of the last reachable copies of the object, and restoring it is intended.

**Cost.** An evacuation, or the seal of a damaged tail, that meets such a frame waits until two replicas answer or the others are reported as down or failed. A scrub counts the file as failed meanwhile.

**Tests.** `TestHedgedDuplicateIsNotRestoredWhileTheCommittedCopyStalls`, `TestMovedFrameIsUndecidedWhileItsDestinationStallsAndLiveOnceThatHasFailed`.
