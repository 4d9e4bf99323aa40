# A deletion that overlapped a rebuild escaped the record check

**Found** by a developer (a model), by reading [the record check](reclaimed-extent-is-not-reported.md#without-a-scrub). It was not reproduced on separate processes.

**Cause.** Compaction looked for a rebuild in its own map, before it deleted the row. That map can be late, and so can the deletion.
If the rebuild lost a move and the record check still saw the row, the replicas were deleted and the status stayed healthy.

**Fix.** Between the deletions of the row and of the replicas, the leader reads the committed map from the root shard. If that shows a rebuild, or cannot be read,
the replicas are left to the orphan check, which restores the row if a record needs it. Otherwise the record check of any further rebuild starts after the row's deletion.

**Cost.** One read of the root shard for each deleted extent.

**Left.** A deletion whose read precedes the rebuild's entry in the map completes, like any deletion before `--accept-data-loss`. The status reports that loss.

**Test.** `TestReplicasAreKeptUnlessTheCommittedMapExcludesARebuild`.
