# After a reboot, five dead former voters stop shards whose nine voters run

**Open.** **Found by** a tester (a model), on real processes, in 2 of 2 runs. With four dead nodes the shards served, as did release 0.4 with five (one run each).

**Symptom.** Five of fifteen nodes were killed, each after the voters of the last had moved. After a reboot of the other ten, all six shards still gave 503 after 45 s.
The status had given no warning, and now called the dead nodes voters. `tyto recover --confirm` refused. With `--assume-intact-disks` every object was readable at once.

**Cause.** [The fix for forked shards](../decisions/rival-memberships.md). `mayRivalsHaveMajority` counts each silent node of `FormerVoterNodes` that is in the cluster map,
however long ago it was a voter. A replica cannot tell the reboot from a restore in which those nodes serve an earlier membership behind a partition.

**Why it is open.** It was found too late to change the recovery protocol and test that. The fix stays, because the fork lost acknowledged writes, and this loses none.
[The manual](../../docs/operations.md#a-lost-node) says to decommission dead nodes.

**Ideas, none tried.**

- Let the leader drop a former voter from the list, by a log entry behind a new feature, once its removal is older than `--snapshot-window`. This is safe only if the snapshots
  of a backup are never further apart, which the restore procedure does not demand today. A clock that jumps ahead must not shorten the wait. Five failures within the window still stop the shard.
- Keep one list for each earlier membership. The union also counts five nodes that were never voters together. This assumes nothing about time, but does not help if they were.
- With either, let the status warn when a reboot would need an operator, and name former voters as such.

**Test.** `TestKnownIssueFiveAbsentFormerVotersStopAShardAfterAReboot`, which also shows that the shard serves once the cluster map lacks those nodes.
