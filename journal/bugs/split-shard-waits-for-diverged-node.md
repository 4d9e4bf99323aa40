# A shard that the winning rebuild had split off got no further voters

**Found by** an independent tester (a model), with processes.

**Symptom.** The shard kept one voter and gave 503 for PUT for more than 90 s, although three nodes without diverged replicas ran. The other shards had four voters within 15 s.

**Cause.** The planner omitted a node only if it had diverged in a shard with the same ID. A diverged replica of the parent overlaps the new shard, so its store refuses every snapshot.
The addition waited for its timeout of 30 min, and the planner then preferred the same learner.

**Fix.** A heartbeat lists the shards of the map that overlap a replica which may have diverged, and the planner omits the node for those. That covers merges and rollbacks too.
The planner can choose the node before it knows of its divergence, so the store also says why it refuses a snapshot, which ends the addition.

**Cost.** The heartbeat and the response to a snapshot have one new field each, and each heartbeat visits the node's replicas once more.
The response needs protocol version 3, because an older sender would take it for consent and send the whole shard. Until then, an addition that has started still waits.

**Test.** `TestShardSplitFromTheWinningRebuildGetsVotersOnNodesThatHaveNotDiverged`. The tester's script passes with the fix (1 run).
