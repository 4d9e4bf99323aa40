# A diverged learner kept a rebuilt shard read-only

**Found by** an independent tester (a model), with processes.

**Symptom.** A shard that was rebuilt in one zone refused writes, although a healthy node ran in a second zone. A third zone had a diverged node,
which sometimes also dropped the shard from its `diverged_shards`.

| Cause | Fix |
|---|---|
| The planner chose a diverged node as the new voter | It skips a node that reports the shard as diverged |
| The node can be chosen before it reports, and the leader then waited 30 minutes for it to catch up | `ReplaceVoter` fails once the leader knows that the target has another history |
| A state that listed the replica as a learner no longer superseded it, which ended the report and cleared the logged flag | Membership counts only in a state that the replica does not contradict |
| A running node whose journal disk was full delayed the shard in the same way | The leader also probes the target's store, and gives up after 10 s without an answer |

**Cost.** One survey of the target every 3 s during a voter replacement.

**Tests.** `TestPlannerAddsNoVoterOnANodeThatHasDivergedInTheShard`, `TestDivergedReplicaStaysReportedWhileItIsALearner`,
`TestRebuiltShardGainsASecondZoneDespiteATargetWithAFullJournalDisk`.
