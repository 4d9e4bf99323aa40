# One returning node of a later rebuild stopped every shard, and nothing named it

**Found by** an independent tester (a model), with processes. It is a regression of [the fix for independent rebuilds](independent-rebuilds-both-serve.md).

**Symptom.** `tyto recover --accept-data-loss` ran on two disjoint sets of nodes. The earlier group was serving when one node of the later one
returned. In 2 of 2 runs, every GET gave 503 while that node ran. `tyto status` named no node, and `tyto recover` found no shard to rebuild.

**Cause.** `acceptReportedState` supersedes a group for the poll of one replica that has no majority. `assessShard` takes the
membership of the superseded group, whose voters are reachable and restored, so `isLost` is false.

**Fix.** The survey omits superseded replicas and their directory entries. So the shard is judged by the winning membership, and is lost. The status and `tyto recover`
name its survivor, its absent voters, the superseded nodes and the operator's choices. A rebuild starts from the survivor, keeps its whole range, and makes no superseded store a voter.

The 503 stays. The returning voter proves that the other group lacks acknowledged writes, so that group would knowingly give stale answers.
If it stopped only for a leader, both groups would also acknowledge writes each time the winner regained its majority.

**Cost.** A survey of a rebuilt cluster compares each replica with each rebuilt shard.

**Tests.** `TestOneVoterOfALaterRebuildIsReportedAsTheSurvivor` and `TestStatusNamesTheOnlyRunningVoterOfALaterRebuild`. With nine processes, both commands named the node,
and `tyto recover --confirm --accept-data-loss` restored the later rebuild's writes.
