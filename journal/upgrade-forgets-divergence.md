# An upgrade during the divergence procedure forgets the divergence

**Found by** an independent tester (a model), with processes. **It is open.**

**Symptom.** A node that `b42705b` had reported as diverged was upgraded between steps 1 and 2 of the procedure. The other history had split the shard.
The rebuild was not refused, and deleted the node's keys beyond the split.

**Cause.** `b42705b` does not log a divergence, and after step 1 the node reaches no voter of the other history.

**Why it is open.** The node's disk and map then equal those of a replica that has only missed the split, which a rebuild must shrink.
Refusing both would leave that replica's shard without any recovery. The procedure again warns against this restart.

**Test.** `TestKnownIssueRebuildAfterAnUpgradeShrinksADivergedShard`.
