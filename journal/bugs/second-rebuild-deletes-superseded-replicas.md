# A second rebuild deleted the replicas of the first

**Found by** an independent tester (a model), with processes.

**Symptom.** Seven nodes were rebuilt and acknowledged a write. They stopped, `tyto recover --accept-data-loss` ran on the two diverged nodes,
and the seven returned at once. All seven deleted their replicas. The write was lost, and the status was healthy.

**Cause.** Both rebuilds had number 1, and the second had the higher generation, since it started from the first one's cluster map. Until it commits
a history ID, its tentative state contradicted nothing. So the seven took it for the newest membership of their own history.

**Fix.** Three cases let a history remove a replica whose rebuild it lacks:

| reported state | own state | now |
|---|---|---|
| Tentative, with a higher generation and no later position | Any | It is not adopted, because generations rise along one history. |
| Of a rebuild with the same number, which lacks an entry of the own origin | Tentative | They contradict each other. The replica stays and is reported as diverged. |
| Further along, with another history ID after the own rebuild. One ID can be absent, as in `b42705b` | Committed | The same. |

In the tester's case the first rebuild now keeps serving, and the two nodes are reported as diverged again.

**Failed attempt.** A check in `acceptReportedState` changed nothing: its result counts only while the replica is fenced or superseded.
By reading, the first row alone would also move the loss to the two nodes, whose tentative replicas a snapshot would replace.

**Open.** A rebuild with a higher number still removes a tentative replica, and by reading so does a merge. An origin applies its whole log, and its state does not
record which entries were committed. A repeated lossless rebuild may rightly drop the others, so the second row would report false divergences there.
A fix needs the origin's commit position in the term gap, which is a format change.

A report that arrives before the log is applied is [a separate bug](diverged-replica-is-removed.md).

**Cost.** After two independent rebuilds, a tentative replica can be reported as diverged for entries that were never acknowledged. A node of `b42705b` has none of the checks.

**Tests.** `TestTentativeRebuildRemovesNoReplicaOfAnotherRebuild`, `TestTentativeReplicaKeepsAWriteThatAnotherRebuildLacks`,
`TestRebuildWithoutAHistoryIDDivergesFromOneWithAnID`, `TestKnownIssueRebuildWithAHigherNumberRemovesATentativeReplica`.
`TestLearnerWithTheTentativeResultOfAnotherRebuildGetsASnapshot` demanded that a snapshot overwrite an acknowledged write. Its learner now lacks a write instead.
