# Leases that end by a change of view

**Not in the product.** Commit `e64e8bd` has its code, its model and its manual. [Removal](#removal) says why.

**Problem.** Since `quorum` became the default, the gateways' caches save no message: every read calls a leader, which runs a round with its followers.
Leases avoid both, but they end by time, and [two stopped clocks](../bugs/two-stopped-clocks-stale-read.md) give a stale read.
The result was `--coherence views`.

## The limit

Without a clock, a read must hear from a set of nodes after it arrives, and every write that has finished must have reached one of them. A write must also finish
while a zone and one more node are silent. So the set cannot lie within a zone plus a node, and the smallest one is a node of each zone. The gateway can be one of
the three. **Two calls are the least that any proof needs**, and they can be shared by all reads of a gateway, on all shards. A leader's round needs four, shared by the reads of one shard.

Only a majority of a shard's voters meets every set of nodes with which that shard can make progress. So any proof that is shared across shards with different voters
gives up some availability. The choice is only how much.

| read set | calls | a failover is blocked by | verdict |
|---|---|---|---|
| Six of a group of nine | 5 | six of a group | The first design. Its prototype peaked at 82,000/s, leases without probes at 89,000, and the default of the time at 61,000. |
| Any node of each zone, so that ordinary replies replace probes | 0 at high load | any three silent nodes in three zones | Two in nine losses of three nodes would block. |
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
- a closure for one holder that concerns only its three gateways, so it can start after 20 ms instead of 400. A dead gateway delays a write by under 60 ms in the tests, against up to 800 in `lease` mode;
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

### 36 nodes

24 cores, disks in memory, `mixed` with 200,000 objects and 2,304 connections. Every node ran `--coherence views`, and a temporary switch changed the variant between steps of
2 to 2.5 s, so that all share the same shards and caches. For quorum reads it kept the gateways from using views. The figures are medians and ranges over the steps of three runs, with no wrong answer.

The first series had 16 to 35 shards. Later steps have warmer caches, and those with quorum reads came first.

| variant | peak, thousands/s | calls per request there | at 30,000/s: GET p50; p99 in ms |
|---|---|---|---|
| Quorum reads with thrifty rounds | 72 (51 to 78) | 1.9 | 8.7; 35 (24 to 59) |
| Views | 82 (73 to 88) | 1.4 | 4.9; 25 (19 to 30) |
| with a round at most every 4 ms | 79 (75 to 82) | 1.4 | 5.6; 28 (20 to 33) |
| with blocks from leaders in other zones | 85 (78 to 91) | 1.2 | 4.5; 26 (22 to 38) |
| with a lease at the first read of a key | 76 (75 to 81) | 1.4 | 4.0; 20 (20 to 30) |
| with no probes: unsafe, and the bound of any proof | 92 (78 to 107) | 1.3 | 1.5; 18 (13 to 18) |

The second series followed the larger lookup batches and the fewer shards (9 to 15), which help quorum reads most. Its steps were interleaved.

| variant | peak, thousands/s | at 30,000/s: calls per request | GET p50; p99 in ms | at 12,000/s: GET p50; p99 in ms |
|---|---|---|---|---|
| Quorum reads | 81 (71 to 87), at 273 µs | 1.6 | 7.7; 23.5 (18 to 25) | 2.2; 8.0 (5.1 to 11.7) |
| **Views** | **102 (89 to 106), at 226 µs** | 2.2 | 4.2; 23.6 (17 to 24) | 1.1; 5.1 (4.2 to 6.2) |
| with rounds every 1 ms | 101 (77 to 107) | 2.4 | 3.3; 21 (17 to 26) | 1.0; 5.7 (3.3 to 6.3) |
| with no pacing | | 2.4 | 3.7; 24 (17 to 37) | |
| with rounds every 1 ms, and a quorum after two round trips plus 2 ms | | 2.3 | 4.2; 34 (23 to 35) | |
| with rounds every 1 ms, and a quorum only after 50 ms | | 2.3 | 3.7; 22 (17 to 26) | |

Views gained 20%, 21% and 24% of the peak in the three runs, and halved the median. Pacing and an earlier lease changed nothing beyond the noise. I expected an earlier fallback to cut
the tail. It lengthened it, because a late read gives up its round and starts again, and there the stalls come from a shortage of CPU.

### 120 machines

One run of each mode on the same machines of 4 cores. Their hosts withheld 0.55 core on average during the first, and 0.65 during the second.

| offered | GET p50; p99 in ms: quorum | views | packets per request: quorum | views |
|---|---|---|---|---|
| 30,000/s | 12; 62 | 12; 86 | 33 | 26 |
| 60,000/s | 15; 86 | 14; 121 | 24 | 20 |
| 120,000/s | 24; 162 | 19; 133 | 16 | 14 |
| Peak | 265,000/s | 301,000/s | 11.6 | 10 |

## Decision

`quorum` stays the default. Views had to beat it by 15%. They do at the peak of 36 nodes, but gain 14% on 120 machines, where their tail is worse at low rates, and the tail sets the main figure.
They also cost availability: a zone and two nodes of 120 block the failovers with a probability of 1.3%, where quorum reads lose 0.5% of the shards.
The mode stays as a switch, for clusters that are limited by CPU.

With views as the default, the simulation (114 seeds), the promise test on 18 nodes, the tests of zone losses and failovers, and a rolling upgrade from 0.3 passed unchanged.
Those runs preceded the fixes for the independent test, which found the two outages above and no stale read within the documented assumptions.

## What stands in the way

| obstacle | measurement | next step |
|---|---|---|
| A read waits for the slower of two fixed witnesses. The fallback adapts to the mean round trip, so among slow machines it comes late. | On 120 machines at 30,000/s, 48 of the slowest reads' 57 ms. Only 19 of about 20,000 rounds a second were late. | Race the quorum read against the round, and choose witnesses without stolen CPU. |
| Views end too often: at every election, for holders that are only slow, and when a gateway leaves a slow group. Each costs a quorum read of every shard. | 19 to 30 new views and 3 to 7 closures a second; leaders still sent 0.7 calls per request for rounds. | Let a slow holder's session end by an acknowledgment, and renew all shards of a leader in one call. |
| A key is a hit only from its third read at one gateway. | Hits are 22 to 33% of the reads on 120 machines, and about half on 36 nodes. | A load balancer that hashes the path. |
| Even with no proof, the p99 at 30,000/s is 13 to 18 ms on 36 nodes. | About 600 µs of CPU per request in every variant. | None in this protocol. |
| For one hot key, a leader's round is shared by all gateways, and probes are not. | 12 nodes at 8,500/s: 0.77 calls per request for probes, against 0.35 for rounds. | Use a view for a hot key only if a round is due anyway. |
| Groups of three fail together too often on large clusters. | A tenth of 1,000 nodes at once silences one with a probability of 28%. | Groups of four or five above a few hundred nodes. |

## Removal

The mode had one known stale read: a forced recovery excludes a leader, a gateway and all of its witnesses, and a clock among them has stopped
([review](../reviews/read-rounds-and-views.md)). No change within the design closes it:

- The excluded side is a minority of the shard's voters, and cannot tell the recovery from a partition. Only its timers end its reads.
- The surviving side could wait for one witness of each group. But forced recovery exists for the case in which those nodes never return.
- A proof that needs no such wait must meet every majority of the shard's voters. That is a quorum read.

Two processes of one witness break it in the same way, and every simultaneous failure of a group blocks all failovers. The gain that would have paid for this
is confined to the peak. At 30,000/s on 36 nodes it made more calls than quorum reads for the same p99, and on 120 machines its p99 was higher at two of three rates.
So the mode was deleted. [lookup-waits.md](lookup-waits.md) compares it with the quorum reads that followed.

A log that contains a list of groups still replays: the entry has no effect.
