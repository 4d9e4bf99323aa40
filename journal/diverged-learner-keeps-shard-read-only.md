# A diverged learner kept a rebuilt shard read-only

**Found by** an independent tester (a model), with processes.

**Symptom.** A shard that was rebuilt in one zone refused writes, although a healthy node ran in a second zone. A third zone had a diverged node,
which sometimes also dropped the shard from its `diverged_shards`.

| Cause | Fix |
|---|---|
| The planner chose a diverged node as the new voter | It skips a node that reports the shard as diverged |
| The node can be chosen before it reports, and the leader then waited 30 minutes for it to catch up | `ReplaceVoter` fails once the leader knows that the target has another history |
| A state that listed the replica as a learner no longer superseded it, which ended the report and cleared the logged flag | Membership counts only in a state that the replica does not contradict |

**Cost.** None known.

**Tests.** `TestPlannerAddsNoVoterOnANodeThatHasDivergedInTheShard`, `TestDivergedReplicaStaysReportedWhileItIsALearner`.
