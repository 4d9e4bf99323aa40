# After two concurrent rebuilds, a key that both groups had written gave 404

**Found by** an independent tester (a model), with processes. **Open.**

**Symptom.** `tyto recover --accept-data-loss` ran at the same time on both sides of a partition. Each side created the same bucket and wrote the same keys.
After the partition healed, every node gave 404 for them. In the first 8 repetitions, the shards had different winners in 7, and the keys gave 404 in 3, in both coherence modes.
The status named all six nodes as diverged, each for the shards that its group had lost. The manual described only one winner for all shards.

**Cause.** `compareRebuilds` decides each shard alone, by the history ID of its first entry. IDs of the same second differ only in random bits.
The groups had given the bucket different IDs. The root shard kept one of them, and the shard of the objects kept the rows under the other.

**Not fixed.** One winner needs an order that all shards of one run share, and that also holds if a group rebuilds only some shards again.
That changes the rebuild's messages and the rule by which replicas stop, and no time was left to test it. No fix was attempted.

**Procedure.** `docs/operations.md` now says how to keep one group, which worked with processes for the winner and the loser of the root shard (1 run each). A further rebuild alone failed for the group that had lost the root shard:
its replicas served again, as they now do after [a reactivation](superseded-rebuild-resumes.md), so `tyto recover` lists nothing, and the 404 returns with the other group. The other stores must be set aside.

**Tests.** `TestKnownIssueShardsKeepDifferentRebuilds`, `TestOperatorKeepsOneGroupAfterShardsHadDifferentWinners`.
