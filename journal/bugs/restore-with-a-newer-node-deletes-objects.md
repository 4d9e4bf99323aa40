# After a restore, one newer journal made the cluster delete intact objects

**Found** by an independent tester (a model), who restored every node from snapshots. One snapshot was 15 s later than the others,
or one node had joined since and kept its disks. Within two minutes, 30 to 90 of 90 objects that predated all snapshots had no copy left.

**Cause.** A shard takes the most current log, which had the moves of a compaction. The restored disks lacked the destination extents.
No record referenced the source extents, and compaction and the orphan check took that as proof that their bytes were dead.

**Fix.** A liveness query with a fence also names each frame's write ID and start, and the shard returns the segment that has those bytes now.
The frame is dead only if two complete replicas of that extent confirm their lengths. Otherwise the orphan check restores the source's row,
and compaction copies the frame again and moves the record off the lost segment. So the objects become readable without an operator.

| alternative | why it was not built |
|---|---|
| Require five copies of the destination | With a zone down, every returning node would restore the rows of its obsolete replicas. |
| Read the destination frame | A returning node would read the live bytes of all its obsolete replicas over the network. |

**Cost.** New optional fields in the query and its response. A frame that was moved earlier costs one row lookup and at least two length requests for each destination and batch.

**Later.** This fix left [a mostly live source](mostly-live-source-of-lost-move.md), [a healthy status](healthy-after-restore.md), and
[three ways to delete the source](unprotected-source-of-lost-move.md).

**Tests.** `TestRestoreWithNewerJournalsKeepsMovedObjects`, `TestMovedFrameIsCopiedAgainOnlyIfItsDestinationLacksTwoCopies`.
