# An isolated node suggested `tyto recover`

**Found by** an independent tester of the clients (a model).

**Symptom.** With one node isolated and eight serving, that node's status and console said that every shard waits for the other eight, and suggested `tyto recover`.
That command then listed the shards as lost. With `--accept-data-loss`, an operator would have forked them.

**Cause.** The text gave one node's view as the state of the cluster. A node cannot tell a partition from the loss of the others.

**Fix.** Without the controller, the error first says that this node may be cut off, and to run `tyto status` on the others. `tyto recover` says the same for each
shard whose absent voters are a majority. The names of the absent voters stay, because they are needed after a real loss.

**Tests.** `TestStatusOfAnIsolatedNodeSaysThatTheOthersMayServe`, `TestRecoverWarnsThatAnUnreachableMajorityMayServe`.
