# Repair and decommission make progress without a full placement

## The problem

Six scripts showed one mistake. Repair unlisted an entry only once the extent was fully placed, and two other things waited for that unlisting:
[further additions](../bugs/repair-stops-at-a-limit-of-entries.md) and [the removal of a node](../bugs/decommission-never-ends.md). A full
placement needs all three zones, so it is absent exactly when these matter. Unless a row says otherwise, an option was judged by argument and not built.

## Bounding a row

| Option | Verdict |
|---|---|
| Raise the limit | The deadlock moves. |
| Unlist the entries of lost disks at once, as both reports suggested | A lost disk can return with the only file of its index. Unlisted, it is not read until an orphan check that takes hours, the extent counts as lost, and a decommission no longer sees the last copy. |
| Count only the destinations that refuse writes, as the replica planner did | That planner has the same deadlock: the refusing disks of one zone block every other disk. |
| No limit on additions; replace the latest refusing destination; unlist a failed disk once a reachable one has its index | Chosen. A row can still grow while it has no intact copy, by at most the disks of the map. |

## When a node may go

| Option | Verdict |
|---|---|
| Unlist its entries without a full placement | The orphan check of a running node lists them again, as it must. |
| When the planner has no step left | An unrelated restore that keeps failing would block it. A node that is down for three seconds would go without replacement whenever no disk is free. |
| When its files no longer improve the placement of the others, and three copies are reachable | Chosen. It is a function of the row and the map, so it needs no new state, and gives the reason of a wait too. |

With a full placement the node still waits for the unlisting, so its disks are emptied as before. Three copies exposed a second fault: both planners counted the
draining files toward the three below which they ignore the grace period, and so could stop at two.

## When to rewrite

Compaction counted disks by its own rule, which disagreed with repair's about dead nodes. A shared count was considered first, and is wrong for single
extents in both directions: the fragments on a node that is down keep their slots during the grace period, and need new ones after it. So compaction asks the planner.

A rewrite is expensive, so it is not started for full disks, during the first minute of a node's downtime, or while fewer than three nodes of the zone run.
The last rule covers an operator who decommissions a lost zone before starting its replacement. Waiting out the grace period instead of a minute
would avoid more rewrites, and make the command take 15 minutes.

## How the decommission learns that the rewrite has ended

| Option | Verdict |
|---|---|
| End the retention | It breaks the snapshot window, and does nothing under a deletion hold. |
| Take `Row.retention` as the sign | It is set before the records move. |
| A reference scan | It reads all records for each 1,024 extents. |
| Compaction sets `reference_end` to 0 | Chosen. At that point it has the proof that would allow the deletion, and release 0.4 knows the field. A rebuild voids it. After a restore that pairs it with older records, the extent is evacuated again. |

## The test

`internal/repair/planner_model_test.go` applies the planner's steps to one row, and knows which files exist. Each of its sequences has 60 events: disks fail, fill, refuse writes, return and are
replaced; nodes and zones go down for a second or past the grace period; nodes are decommissioned. It runs on 9 to 15 nodes with one or two disks, and so with five copies and the codes from 2+4 to 12+9.
After each step it checks that no index has lost its last entry on a disk of the map. At the end, with all nodes up, the row must be exactly full.

| Of 60 sequences, the former planner failed | Replicas | Fragments |
|---|---|---|
| Full redundancy at the end | 0 | 19 |
| A decommission while another zone is down | 45 | 50 |
| 45 destinations that refuse writes | 60 | 60 |

The new one passes 21,000 sequences of each. The planner's choice of disks is random, so a seed does not replay exactly.
