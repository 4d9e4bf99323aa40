# Read rounds, read indexes and the record cache

## The problem

In the default mode every read called its leader, which sent a Raft heartbeat to eight followers. That took the store's mutex on nine nodes, only one round
was in flight, and storage and bytes were read afterwards. On 36 nodes the main job made 12 calls per request at 8,300 requests/s, its highest rate within
the limits. On 120 machines, the heartbeats were 5.9 calls per request at 30,000/s, and 85 to 99% of a GET was the wait for its lookup.

## What was built

The reads at followers were [later deleted](lookup-relays.md#deleting-the-reads-by-index).

| change | why |
|---|---|
| A read round is its own call, answered on the connection's reader from one atomic pointer | No mutex of the store, no Raft step, and no wake-up of a quiescent shard. A heartbeat publishes the pointer, so every check of a Raft message still precedes it. |
| It goes to four voters, for all shards of the store at once | Half of the calls. With many shards on a node, the calls are bounded by its peers. |
| Rounds are pipelined, and a voter's estimate rises while it is silent | Waiting for the slowest of exactly four is worse for the tail than the fourth of eight. The next round replaces a stalled voter, and also confirms the earlier reads. |
| The state is read beside the round | The order is free: the round shows that no successor existed at the arrival, and the check after the read that the state is this leader's. |
| Followers read by index | A hot key or a busy shard no longer rests on one node. They reuse the table of received writes of the read leases, so a read waits only for writes to its key. |
| The apply loop maintains the record cache | Stamps exist only on a leader, and are void while a write waits for its fsync. Now the gap is one commit of a batch, and followers and absent keys are covered. |
| A gateway leaves a silent follower after four latencies plus 5 ms | It waited 400 ms. |

Heartbeats stay as the fallback, which also covers a rolling upgrade, joint configurations and rebuilt shards. A lookup that renews a session of key leases
still uses them, because the gateway takes such a round for the start of a leader lease, and a read round starts none.

Three details decide safety, and each has a mutant:

- **Boot IDs.** A heartbeat's response carries the boot IDs that the leader lacks (I3). A probe has no room for them, so a voter refuses probes until the leader has
  confirmed its digest, and the leader discards its count whenever it learns of a boot.
- **The index is that of the batch being stored.** Storage shows a batch before the applied index rises. With the applied index, a follower could answer
  with an older version than the leader had just shown.
- **Two writes of a key in one batch.** My first cache stored each of them in turn after the commit, and on a follower only the first.

## Measurements

One machine: servers on 24 cores, the generator on 8, disks in memory, `mixed` with 200,000 objects and 2,304 connections unless stated. Variants were switched
inside one running cluster, in steps of 2.2 to 3 s, so the caches were still filling. No step had a wrong answer. "Disturbed" means that the host withheld over 70 CPU
seconds of a one-minute run. Counts per request are reliable there, and rates and latencies are not.

### The round and its variants, 36 nodes

At 33,000/s with 16 to 18 shards, in three runs, of which the first was disturbed. Each row changes one thing.

| variant | GET p50, ms | GET p99, ms | probes per request | all calls |
|---|---|---|---|---|
| Read rounds; a leader in the gateway's zone returns the block | 19.8, 8.5, 10.6 | 58, 30, 36 | 0.27 to 0.69 | 2.1 to 2.6 |
| No leader returns a block | 22.5, 9.5, 10.0 | 113, 30, 35 | 0.26 to 0.65 | 2.1 to 2.6 |
| That, with 2 ms between rounds | 18.3, 9.5, 11.7 | 56, 35, 37 | 0.29 to 0.48 | 2.2 to 2.5 |
| That, with **no round at all** (unsafe: the bound for any proof) | 4.8, 2.9, 2.9 | 32, 21, 22 | 0 | 1.9 to 2.0 |
| Every leader returns the block | 19.1, 11.1, 10.7 | 66, 47, 39 | 0.28 to 0.54 | 2.0 to 2.4 |
| Followers answer | 28.5, 16.6, 16.9 | 121, 48, 51 | 0.30 to 0.46 | 2.3 to 2.6 |

Every variant used 570 to 630 µs per request, which is 20 of the 24 cores. In execution traces, the lookup was 6.8 of a typical GET's 7.6 ms and 25 of the slowest 1%'s 30 ms,
and 7% of those overlapped a collection. Each hop waits about 1.5 ms for a core.

### The number of shards and the batches

That made the count of calls the only lever, and the number of shards sets it. Lookups did not batch at all: the queue sent a request every 0.5 ms, and a gateway has a read
for one shard only every few milliseconds. Now it waits for as long as its recent requests have queued. Five of the shards below have no load.

| split load | shards | lookups per request at the peak, fixed 0.5 ms → adaptive | all calls at the peak | peak, thousands/s | probes; all calls at 20,000/s |
|---|---|---|---|---|---|
| 6,000 (disturbed) | 27 to 29 | 0.79 → 0.50 | 1.86 → 1.65 | 73 → 64 to 70 | 2.1; 4.4 |
| 20,000 (disturbed) | 13 | 0.57 → 0.20 | 1.44 → 1.01 | 70 → 78 | 0.7; 2.7 |
| 40,000 (disturbed) | 10 | 0.39 → 0.10 | 1.25 → 0.91 | 51 → 59 | 0.4; 2.2 |
| 40,000 | 10 | 0.10 | 0.74 | 96, at 218 µs | 0.5; 2.4 |

These are single runs. In the last, the busiest node had 1.6 times the mean CPU, and GET p99 at 20,000/s was 11.8 to 13.7 ms. Its steps with blocks from the leaders of the zone
peaked at 75,000/s, and from every leader at 69,000/s, with the busiest node at 2.2 and 2.6 times the mean; they ran earlier, with colder caches. So a gateway asks a congested
leader for no block. The least split load is now 20,000 on 36 nodes. On 120 it stays at 6,000, because separate machines were limited by their leaders' packets.

No gain at 20,000/s in that run: 0.5 ms between rounds (p99 13.4 ms, 0.9 probes), 2 ms (13.5 ms, 0.27), or two spare recipients (11.8 ms, 0.75). Waiting twice the queueing
delay did not raise the peak.

### Followers

| case | leaders: rate; busiest node | followers |
|---|---|---|
| 36 nodes, 23 to 31 shards, peak | 50,000 to 65,000/s; 1.3 | 48,000 and 56,000/s; 1.1 to 1.2 |
| 120 nodes, 21 to 24 shards, peak | 26,000 to 36,000/s; 1.9 to 2.5 | 25,000 and 28,000/s; 1.5 |
| 120 nodes, 17 shards, adaptive batches | 40,000 to 43,000/s; 2.2 to 2.8 | 31,000/s; 1.5. With one follower for each gateway: 28,000 and 35,000/s; 1.6 to 1.7 |
| `hot-key` at 100,000/s, 36 nodes | GET p99 15.3 ms; 2.9 | 17.3 ms; 2.0 |

Followers level the load, and cost 10 to 25% of the peak where all nodes share the cores. So they start only at 10,000 requests a second on one shard, which
splitting normally prevents for anything but a hot key. They were not measured on separate machines, where a leader's packets are the limit.

### The hot key

With 5,000 connections, one step each: on nine nodes, halving the gateway's interval to 1 ms lowered GET p99 from 10.2 to 7.1 ms. On 36 nodes it stayed at 15 to 18 ms, and was 33 to 39 ms
in an earlier run. A request costs 126 µs on nine nodes and 149 µs on 36, with only 0.2 to 0.3 calls.

### A load balancer that hashes the path

The generator sent each GET to the node that the hash of its key selects. Three alternating runs of 36 nodes, with 50,000 objects and caches of 64 MiB, on four
cores of a busy machine, so only the counts mean anything.

| routing | extent reads per request | lookups | all calls | peak, requests/s |
|---|---|---|---|---|
| Random | 0.41 to 0.44 | 0.09 to 0.10 | 1.53 to 1.78 | 6,100 to 9,100 |
| By the key's hash | 0.16 to 0.18 | 0.11 to 0.13 | 1.46 to 1.61 | 6,700 to 7,900 |

It saves 60% of the extent reads, and no lookup. It would also send all readers of a hot manifest to one gateway.

## What stands in the way

- **33,000/s within 10 ms on 36 nodes.** Without any round the p99 is 21 ms there. At 20,000/s the servers already use 16 cores, since nearly every message wakes a sleeping process.
  A read needs at least its lookup, and a third need an extent read.
- **A peak of 145,000/s** allows 165 µs per request. `hot-key`, which is little more than HTTP and S3, costs 149. The 96,000/s above had 0.74 calls, of which reads' proofs were 0.14 and
  extent reads 0.34.
- **120 nodes** peak at about 42,000/s, with two calls per request: a gateway with 20 connections has little to batch.

## Wrong guesses

- **Pacing by the mean number of reads in a round** never started. An unpaced read gets its own round, so the mean stays at 1. It now measures how often a read arrives while another waits.
- **That followers receive every entry at once.** A busy leader defers its appends to three of them, whose reads then waited for a tick. It defers none while it has such a roster. The figures above precede deferred appends.
- **That a level load would raise the peak.** On shared cores, 27 level shards cost twice the calls of five busy ones.
- **That returning the block saves time because it saves a call.** It moves bytes to the busiest node.

## Not built

- **A round run by the gateway or by a follower, without the leader.** The follower would take the highest index that five voters have received. That avoids a slow leader, but costs four calls
  for each reader instead of each shard, needs the leader's boot IDs on every voter, and still waits for the leader's release of a key that was just written, which is a fifth of the reads.
- **Counting appends as confirmations.** Their acknowledgments wait for fsync, and a busy shard has one entry for every five rounds.
