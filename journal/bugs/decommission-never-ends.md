# A decommission waited without end, and gave no reason

**Found by** testers (models), with four scripts. The random test of the planner showed the case with another zone down.

**Symptom.** `tyto decommission` printed `still holds 0 voters and 3 extents` and nothing more, or refused a node although every object was deleted.

| Case | Cause | Fix |
|---|---|---|
| Any other zone is down | A node was needed until each row had unlisted it, and that takes a full placement. | It is needed until the others place the extent as well as they did with it. |
| A lost zone is replaced by fewer disks than its code needs | Compaction counted the disks of the dead nodes as room for fragments, and repair did not. | Repair's planner alone decides which extents need a rewrite. |
| The default snapshot window | The rewritten extent stayed for 30 to 40 minutes, and its fragments counted. | Compaction records that it is unreferenced, and it then needs only to stay readable. |
| A deletion hold | Compaction did nothing under the hold. | It rewrites, and keeps the source. |
| After the loss of an encoded extent | Every extent without a copy refused the command, and only compaction could delete its row. | A reference scan runs, and only a referenced extent refuses. |

The command now prints the cause of each wait, and what ends it. Reading the code showed three ways in which it ended too early, and it now waits in each:
a running node had diverged or was named by a deletion hold; the records had not been checked after a recovery or a restore; a node was down with the
only copy of an extent whose restored row did not list it.
[The decision](../decisions/repair-progress.md) has the options.

**Cost.** A node that is down for over a minute during a decommission can cause a rewrite, in a zone without another spare disk.

**Tests.** Those of `internal/node/encoded_decommission_test.go`, `TestDecommissionEndsWhileAnotherZoneIsDownAfterRandomFaults`,
`TestDecommissionWaitsForUnresolvedState`, `TestDownNodeThatARestoredRowOmitsIsNotDrained`,
`TestDecommissionWaitsForADiskWithRoomAndSaysSo`, `TestDecommissionPrintsEachReasonWhenItChanges`.
