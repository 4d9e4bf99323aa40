# `tyto recover` did not list a shard that waited for an unelectable voter

**Found** as a documented limit. A restarted voter had the most current log and reached too few others to be elected. They waited for it without limit, and the
command listed only shards with at most five survivors.

**Cause.** No other log reaches the floor, and nothing proves that the longer log's end is uncommitted. The wait is right, but had no lossless way out.

**Fix.** After restarts of processes, [markers](rollback-timeout-serves-old-value.md) avoid the wait. After reboots the command lists every leaderless shard without a restored
majority. If it reaches all nine voters, `--confirm` rebuilds from the longest log and loses nothing.

**Cost.** That case still needs an operator, or a repaired network.

**Test.** `TestShardThatWaitsForAnUnelectableVoterIsRebuiltWithoutLoss`.
