# One returning node of a later rebuild stops every shard (open)

**Found by** an independent tester (a model), with processes. It is a regression of [the fix for independent rebuilds](independent-rebuilds-both-serve.md).

**Symptom.** `tyto recover --accept-data-loss` ran on two disjoint sets of nodes. The earlier group was serving when one node of the later one
returned. In 2 of 2 runs, every GET gave 503 while that node ran. `tyto status` named no node, and `tyto recover` found no shard to rebuild.

**Cause**, from reading the code. `acceptReportedState` supersedes a group for the poll of one replica that has no majority. `assessShard` takes the
membership of the superseded group, whose voters are reachable and restored, so `isLost` is false.

**Fix.** None was tried yet. One idea is to report superseded replicas, and the store that supersedes them, in the survey and the status,
and to let the operator choose.

**Test.** `TestKnownIssueOneVoterOfALaterRebuildStopsTheShard`.
