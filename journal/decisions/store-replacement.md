# When a node may give up its journal store

## Problem

A node replaced a failed store as soon as the root shard answered. On nine nodes all shards have the same voters, so
that looked sufficient. On 18 nodes, five journal disks that were full for three minutes disabled a shard for good:
its five intact replicas stayed on disk, and no node opened them again. `TestShardRecoversAfterItsJournalDisksWereFull`
reproduces it. Reading found the same result for other causes:

- Any error that lasted two minutes, such as too many open files. During an open or a scrub, that error even counted as corruption.
- One corrupt file in five stores, or five disks that fail and work after a restart.
- A start without the journal disk, which created and registered a new store at once.

Old stores were also deleted on the evidence of the cluster map, which can lag, has gaps during splits, and omits the outgoing
voters of a joint configuration.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Run the old and the new store together | The most direct rule, but the RPC handlers, the metadata server and the heartbeat assume one store, and the old one may have to lead. It does nothing for a disk that stays full. |
| Only ask all shards instead of the root | A shard with five full journal disks stays down although the data disks have room. A shard can also lose its majority just after the question. |
| **Move an intact store; ask all shards before replacing a damaged one; return to a store that a shard needs** | Chosen. The move already existed for the way back to the journal disk. |

A node that cannot run its store registers none. The planner already replaces the voters of such a node wherever a shard has
a leader, so the controller did not change, and one of protocol version 1 behaves the same.

The source of a move is now deleted before the copy opens. Otherwise a start without the destination disk would open a
rolled-back store, and full disks make that happen in several zones at once.

## Costs

- A shard with no surviving replica keeps the nodes that held it from creating new stores, until they are emptied and added again.
- A survey asks every node. Only a node with a failed, missing or second store makes one.

## A shard without a survivor

Ignoring such a shard was considered again and rejected. A survey cannot tell nine destroyed stores from nine that are unmounted or cut off,
and in those cases the new stores would gain voters and compete with the old ones. It needs a command with which an operator gives the shard up.
