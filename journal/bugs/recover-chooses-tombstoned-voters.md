# `tyto recover` chooses voters that have merged the shard

**Found by** an independent tester (a model), with processes.

**Symptom.** After a partial rebuild, the rebuilt shard lost two of its three voters. `tyto recover --accept-data-loss` reported nine new voters, of which eight refused the snapshot.
The shard elected no leader, also after the two had returned. No data was deleted.

**Cause.** A merge leaves a permanent tombstone, for which `checkTombstone` refuses every snapshot. A survey has no tombstones, so `chooseVoters` keeps those stores.

**Rejected**, from reading the code. None was implemented:

- The survey lists the tombstones. That changes a message between nodes, and each response grows with every merge in the store's life.
- The coordinator sends each candidate an empty snapshot request first. A timeout would then reduce the voters of an ordinary recovery.
- A rebuilt shard overrides the tombstone. Polls and merges treat it as proof that the shard has ended.

**Fix.** A [forced recovery](../decisions/recovery-plan.md) excludes the stores that it does not reach, and its fence lowers the tombstone on the others.
The test is now `TestForcedRecoveryRevivesAShardOnAStoreWithItsTombstone`.

**Test.** `TestKnownIssueRebuildChoosesVotersThatHaveMergedTheShard` shows the bug, and then requires that the workaround succeeds.
