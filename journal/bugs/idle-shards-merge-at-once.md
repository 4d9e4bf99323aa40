# Idle shards merged all at once

**Found by** a tester (a model), in [the long record](../reviews/long-record-of-all-features.md).

**Symptom.** After a zone had returned, about 170 postponed merges ran in 20 s. They saturated the cores, and healthy nodes answered 503.

**Cause.** Each leader decided alone, and nothing limited the sum. Nor did anything limit splits, or the snapshots that balancing sent to one empty node.

**Fix.** A leader asks the controller before a split or a merge, and both draw on the budget of the moves. Merges and moves by count get a third of it under load.
A leader first checks that its shard can merge, so large idle shards use none. It also checks that the left neighbor has a leader: the shard would otherwise freeze, and be unavailable as long as that one.

**Cost.** One call before each split, and 0.5 s if the controller does not answer. Merges wait for a controller. Nine nodes merge at most two shards in 1.2 s. The long record was not repeated.

**Tests.** `TestIdleShardsMergeGradually`, `TestMergesYieldToClients`, `TestMergeWaitsForALeaderOfTheLeftNeighbor`, `TestSplitsDrawOnTheBudgetOfMovesAndMerges`, `TestEmptyNodeFillsGraduallyAndMoreSlowlyUnderLoad`.
