# Leases that end by a change of view

**Problem.** Since `quorum` became the default, the gateways' caches save no message: every read calls a leader, which runs a round with its followers.
Leases avoid both, but they end by time, and [two stopped clocks](../bugs/two-stopped-clocks-stale-read.md) give a stale read.
[docs/views.md](../../docs/views.md) describes the result, `--coherence views`.

## The limit

Without a clock, a read must hear from a set of nodes after it arrives, and every write that has finished must have reached one of them. A write must also finish
while a zone and one more node are silent. So the set cannot lie within a zone plus a node, and the smallest one is a node of each zone. The gateway can be one of
the three. **Two calls are the least that any proof needs**, and they can be shared by all reads of a gateway, on all shards. A leader's round needs four, shared by the reads of one shard.

Only a majority of a shard's voters meets every set of nodes with which that shard can make progress. So any proof that is shared across shards with different voters
gives up some availability. The choice is only how much.

| read set | calls | a failover is blocked by | verdict |
|---|---|---|---|
| Six of a group of nine | 5 | six of a group | The first design. Its prototype lost a third of the gain of leases to the probes. |
| Any node of each zone, so that ordinary replies replace probes | 0 at high load | any three silent nodes in three zones | Too likely on 120 nodes: two of nine such triples of failures. |
| A node of each zone from a group of six, the faster of two | 2 to 4 | one node of each zone in a group | Avoids a slow witness, but four times as likely to block at a tenth of 120 nodes. The fallback to a quorum also avoids it. |
| **A fixed group of three** | **2** | all three | Chosen. |
| A fixed group of five, on nine nodes | 4 | nothing that leaves a majority | Chosen there: one in 28 losses of three nodes would silence a group of three. |
| The leader as one of the three | 1 for some misses | two of a group, and the leader | Hits need both probes, and share them with the misses. |
| A token that circles the group | 5 messages for three gateways, against 12 | all three | Three hops in series, and an estimated 6% of the packets on 120 machines. Not built. |

## From a global view number to a gateway's own

The first design had one view number for the cluster. The controller published lists of witnesses with their process IDs, each leader logged the number that it used, and
a planned change logged a release. Every closure, even for one dead gateway, made every shard commit an entry before it could lease again.

None of that is needed. The gateway can name the view itself: the counts that it has seen. If a quorum read succeeds after it has seen them, no successor was elected before then,
so the successor's closure is still to come and will change a count. That gives:

- no number in the log, no message from the controller, and no entry for a witness's restart or for a release;
- a closure for one holder that concerns only its three gateways, so it can start after 20 ms instead of 400. A dead gateway delays a write by about that, and by 800 ms in `lease` mode;
- key leases that outlast a closure: one quorum read of the shard renews the session, with its queued invalidations, in the new view.

The log still needs the groups, because a successor's map may be older than a gateway's.

## Mistakes found on the way

| mistake | found by | fix |
|---|---|---|
| A hit asks no shard, so it would serve a revoked access key under a stopped clock. | Reading the guarantees of the default mode | A new floor is a write to all keys. |
| A delayed request sets the holder's group back, and the closure goes to a group that the gateway has left. | Design; the model confirms it | The leader keeps the group of the highest view number. |
| `HaveLeasesEnded` in a resignation is also true when leases have ended by time. | Design | A second flag, only for a revocation. |
| For 250 ms after a forced recovery, a leader admitted groups from a list that its successor would ignore. | Review | An admission names its incarnation. |
| Leaders logged every planned group. Three new nodes with a wrong address would have blocked every failover. | A test that adds such a node | Only groups that a gateway has used are logged. |
| A dissolved group left the log, but its gateways' sessions still named it. After its last witness had failed, minutes later, writes to their keys blocked for good. | An independent test | The leader closes the sessions of every group that is no longer planned. |
| A forced recovery ended neither a new leader's wait nor a write's. | An independent test | Both check the incarnation while they wait. |
| The first model had 30 million states in one scenario, and did not finish the other. | | Rounds are checked in a scenario of their own, and are one step elsewhere: 1.5 million states. |

## Measurements

36 nodes on 24 cores, disks in memory, `mixed` with 200,000 objects and 2,304 connections. The variants were switched inside one cluster, in steps of about 2.5 s, so that they share
its shards and caches. Three runs; no wrong answer. Later steps have warmer caches, and the steps with quorum reads came first.

| variant | peak, thousands/s | calls per request there | at 30,000/s: GET p50; p99 in ms |
|---|---|---|---|
| Quorum reads with thrifty rounds (6 steps) | 72 (51 to 78) | 1.9 | 8.7; 35 (24 to 59) |
| Views (6 steps) | 82 (73 to 88) | 1.4 | 4.9; 25 (19 to 30) |
| Views with a round at most every 4 ms | 79 (75 to 82) | 1.4 | 5.6; 28 (20 to 33) |
| Views, and leaders in other zones return the block | 85 (78 to 91) | 1.2 | 4.5; 26 (22 to 38) |
| Views, and a lease at the first read of a key | 76 (75 to 81) | 1.4 | 4.0; 20 (20 to 30) |
| No probes at all: unsafe, and the bound of any proof | 92 (78 to 107) | 1.3 | 1.5; 18 (13 to 18) |
