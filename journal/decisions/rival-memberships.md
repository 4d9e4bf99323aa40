# A later membership yields to the earlier ones

## Problem

Raft orders two memberships by an entry that a majority of the first has. A restore can remove that entry from all of them, while the voters of the second
keep it. Each membership then finds all its voters, [draws a term gap](rollback-term-gaps.md), and [elects a leader](../bugs/restore-forks-shard.md).
The earlier one cannot tell this from a reboot with some other nodes down, after which it must serve. Only the later one can know of both.

## Options

Only the last was built. The verdicts on the others are from reading the code.

| option | verdict |
|---|---|
| A replica that has seen another history with a leader stops | It needs contact. With no common voter, or behind a partition, both sides still serve. It is one part of the decision. |
| The controller admits one history for each range | The root shard forks in the same way, and every shard would then need the root to recover. |
| Every recovery without proof hears from all storage nodes but a zone and one | Symmetric, and needs no state. But five machines that do not boot would stop every shard of a large cluster, and each replica would poll every node. |
| Gateways compare the histories of the leaders | A gateway that reaches only one side cannot. |
| **The state lists the former voters, and the later membership polls them** | The earlier membership never waits. The later one waits only for nodes that can compete with it. |

## Why one history wins

Let E be an earlier membership and L a later one. All voters of E are in L's list. L recovers only when the nodes that are silent or have a rival
cannot be five voters, so at least five voters of E have answered that they have no rival. Such a store is in one of these states:

| the store has | why it does not vote for E |
|---|---|
| No replica | A tombstone refuses E's snapshots. Without one, the sender of a snapshot must pass this check itself. |
| A replica of the same shard that has not recovered | The poll has given it L's membership, and L's applied position as a bound of its floor. |
| A replica of a shard that L has absorbed | It never completes its recovery. |
| A replica with L's entries | It is in L's history. |

A replica that has recovered with a lower floor and a term gap may have voted already, so it counts as a rival before any entry shows that. If five have,
they elect a leader, and its gap tells L that it has diverged. Otherwise L proceeds. So neither side waits for the other for ever.

A parent that lacks a split makes no promise to the child: its other keys would have no owner. It stays a rival until it applies the split, or continues without it.
Rivals are counted for each shard, because a shard that has absorbed several can meet a few lagging replicas of each.

The earlier history can later leave all the former voters. So a store keeps the last state of a removed replica that has a term gap, and answers from it.
If the backup has a gap of its own, each history excludes the other. The one with the later history ID is then the one from after the restore. That order only
decides which side reports a divergence: five rivals stop a recovery under either.

## What failed

- The list was lost at the next entry, because `advanceState` copies fields by name. The tester's script passed all the same, since its memberships share three voters.
  The tests with nine moved voters found it.
- A replica that had missed a split saw the restored child as a rival on every store, and never recovered (six tests). A restored voter of its own shard now settles the question.
- A former voter does not answer a poll that shows its removal, and so did not stop its replica of an absorbed shard. That shard then served, and its left neighbor had no owner.
- `tyto recover` took the membership with the highest generation for the shard, found it without a leader, and would have rebuilt it over the serving one.
  The survey now omits such replicas, and counts the silent former voters as absent.

## What no rule can prevent

Nine nodes are saved. Nine others join, the first nine are decommissioned, and the others are saved. Restored alone, either set is a complete cluster and must serve.
Restored together, the second set has no address of the first, and refuses its connections as those of removed nodes. So each receives what it would receive alone
(`TestLimitRestoredNodesThatTheMapHasRemovedServeBesideTheOthers`). The procedure leaves such nodes out.

## What remains

| case | why it is left |
|---|---|
| The later voters match their markers, and only the former ones were restored | Five such voters must serve after a restart, whoever else is down. They still poll the former voters once. The procedure deletes the markers. |
| The moves were applied by release 0.4 | Its states have no list. Contact through a common voter or a newer map still stops the later membership. The procedure starts the earlier nodes first. |
| A promise is in memory | Five former voters would have to restart in the 4 s before they delete their replicas, and then reach no voter of L. |
| The earlier membership is a rebuilt one of fewer than nine voters | Fewer than five silent nodes can be its majority. |

## Cost

After a reboot of most of its voters, a shard waits while five of its present and former voters are down, counting at most three in a zone. A zone and one more node
never cause that. A store keeps one state for each shard with a term gap that has left it. The state grows by one or two bytes for each former voter, and a restart sends each of them one poll for each replica, and more while it is silent.
No request path changes. Release 0.4 ignores the new fields, and its answers count as having no rival, so no feature gates them.
