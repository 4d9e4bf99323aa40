# A learner applied the log of one rebuild to the data of another

**Found by** a developer (a model), from reading the code. It was reproduced in memory, not with processes.

**Symptom.** The origin of a rebuild failed before its voters had committed anything, and other nodes rebuilt the shard with the same number.
The origin returned as their learner and became a voter. It had other values than the leader, and no divergence was reported.

**Cause.** Both rebuilds start at the same term and index, and the history ID is only in the entry after that position. So the leader's first append matched.

**Fix.** A leader sends a snapshot instead of an append from that position to a learner. The first voters of a rebuild have its own result: a store with
that of another would have raised its number. Every later member starts as a learner.

**Cost.** One snapshot, which a learner without a replica needs as well. A leader of `b42705b` still has the bug.

**Test.** `TestLearnerWithTheTentativeResultOfAnotherRebuildGetsASnapshot`.
