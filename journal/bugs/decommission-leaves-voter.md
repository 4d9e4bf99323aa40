# A decommission removed a node that was becoming a voter

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The command succeeded, and a shard kept eight live voters for good, despite a spare node.

**Cause.** The decommission counted only voters, and a running replacement promoted its learner after the drain had begun. The planner took the zone of a lost voter from its node, which was gone.

**Fix.** A learner counts as a voter of its node. A leader refuses to promote a draining node, and removes such a learner at once. The map can still lag, so the planner also replaces
a voter of a removed node, in a zone with fewer than three listed voters. That heals existing clusters too.

**Cost.** None.

**Tests.** `TestDrainRemovesALearnerBeforeItsNode`, `TestPlannerReplacesAVoterOfARemovedNode`.
