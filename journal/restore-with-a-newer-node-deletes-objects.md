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
| Report an unhealthy status after a restart of all nodes, until all records are checked | A restore looks like a power loss, and the check can take hours. |

**Cost.** New optional fields in the query and its response. A frame that was moved earlier costs one row lookup and at least two length requests for each destination and batch.

**Left.**

- The status can be healthy while such an object is unreadable, until the record check that starts after a minute reaches it.
- A second tester (a model) restored a newer shard with the moves beside an older one without the deletions. The source was then 20% dead, so nothing evacuated it, and 40 to 48 of 96
  objects stayed unreadable (`TestKnownIssueSourceOfALostMoveIsNotEvacuatedWhileMostlyLive`). A sample has no write IDs, so finding such a source takes a read of every extent. No fix was tried yet.
- A leader on protocol version 2 returns no such segment.
- A reference scan compares locations only. So a source frame is not protected if its header or key is damaged everywhere, or if its extent has no complete, reachable replica.

**Tests.** `TestRestoreWithNewerJournalsKeepsMovedObjects`, `TestMovedFrameIsCopiedAgainOnlyIfItsDestinationLacksTwoCopies`,
`TestKnownIssueStatusIsHealthyAfterARestoreUntilTheRecordCheck`.
