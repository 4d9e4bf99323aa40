# Why a lookup waits longer than a call

## Problem

On 120 machines a lookup took 35 ms at the peak, although an idle call takes 3 ms ([where-the-time-goes.md](../measurements/where-the-time-goes.md)). On 36 nodes the lookup is 85 to 95% of a GET,
typical and slowest alike, and the main job held its limits only to 12,700 requests/s of a target of 33,000. [lookup-relays.md](lookup-relays.md) covers `hot-key`, whose cause was different.

## Where the time goes

A lookup is four steps in series: the gateway's queue, a call, the leader's interval between rounds, and the round. The counters of that run show that the 3 ms did not apply at the peak.
The round alone had a p50 of 17 ms, and an extent read took about 12. With 25,000 packets a second on each machine, every call took that long.

The same numbers appear without any CPU cost. These are lookups of one shard by 120 gateways, in virtual time, with a uniform random delay for each message.

| lookups a second | mean round trip | before: p50; p99 in ms | after: p50; p99 | lookup calls a second, before → after | probes a second |
|---|---|---|---|---|---|
| 450 | 3 ms | 7.0; 8.9 | 6.9; 8.6 | 450 → 440 | 1,450 |
| 3,000 | 3 ms | 7.3; **14.0** | 7.3; **8.8** | 3,000 → 2,970 | 2,340 |
| 3,000 | 14 ms | 39.7; **79.6** | 37.1; **51.0** | 2,580 → 2,980 | 520 |

So the median is 2.4 to 2.7 round trips, by design. The tail was a defect.

**The defect.** While a request was in flight, the gateway held the next read for the recent queueing delay, in order to form a batch. But no timer ended the wait, only another read or the reply.
A gateway has a read for one shard every 8 to 50 ms. So the read usually waited for the whole reply, and then left alone. It paid two lookups in series, exactly when the leader was slow, and saved no message.

**The fix.** The queue measures the time between its reads, and holds one only if two more are expected in the interval. At the peak of 36 nodes, where batches do form, it still holds them.

## 36 nodes

24 cores, disks in memory, `mixed` with 200,000 objects. All nodes switched the variant every 430 ms, and measured inside the gateway.
Commit `4d0e267` has the switches, `scripts/xp.sh` and the test in virtual time, and `5049390` the later switches. Each cell is the GET p50; p99 in ms, over about 2 s.
The host withheld 34 CPU seconds of this run, which had ten busy shards.

| variant | 20,000/s | probes per request; CPU | 28,000/s | probes; CPU |
|---|---|---|---|---|
| Before | 6.9; 47 | 0.88; 924 µs | 6.4; 28 | 0.70; 651 µs |
| **No lone read is held** | **5.3; 28** | 0.95; 911 µs | **5.8; 21** | 0.72; 652 µs |
| That, and a third of the interval between rounds | 5.3; 30 | 1.75; 942 µs | 5.3; 21 | 1.45; 671 µs |
| That, and at least 2.5 ms between rounds | 6.4; 30 | 0.52; 893 µs | 6.9; 30 | 0.37; 632 µs |
| That, and no round: unsafe, and the bound of any proof | 1.0; 14 | 0.07; 843 µs | 1.1; 14 | 0.06; 631 µs |
| [Views](views.md), in a cluster of their own with four busy shards, with the fix | 1.6; 15 | 831 µs | 2.7; 18 | 621 µs |

The gateway's queue had a p99 of 21 and 13 ms before, and under 0.1 ms after. In a disturbed and a quiet run with four busy shards, summed, the fix lowered the p99 from 121 to 66 ms and from 47 to 36.
There, the clients of the quiet run saw a p99 of 18.8 ms at 20,000/s and 22.5 at 28,000/s over all variants. The clients of views saw 18.8 and 22.9.

| also tried, with four busy shards at 28,000/s | GET p50; p99, against 9.8; 36 |
|---|---|
| A kernel time slice of 0.1 ms, on the guess that woken threads wait for a slice to end | 10.7; 43 |
| Four threads instead of two, on leaders only | 7.6; 33, for 3% more CPU. It would tune `tyto dev`, and no deployment. |
| One spare probe in each round | 9.0; 47 |

## Designs that were computed and not built

A proof that survives a forced recovery must hear from a majority of the shard's own voters ([views.md](views.md#removal)). That is four calls in each round, so probes per request are
4 × busy leaders ÷ (interval × request rate).

| design | why not |
|---|---|
| One round for all shards of a node pair | It exists, but a level cluster has one busy shard on each leader. |
| One group of nine confirms the terms of all shards, and each gateway asks it beside the lookup | It saves a round trip. But at 250,000/s each of the nine would answer 6,700 calls a second, and more groups do not meet a shard's majority. |
| Leaders ask one node, which runs a single round for all of them | One call instead of four, for a third round trip. |
| Proofs ride on messages that are sent anyway | A chain of messages must lead from the arrival to five given nodes and back. At 1,500 writes a second on each of 120 nodes that takes about 20 ms. |
| Appends count as probes | At 120,000/s a leader has about 70 entries and 300 rounds a second, so it saves under a quarter. |
| Two chains of two voters | Six messages instead of eight, and three hops instead of two. |
| Two of three voters in two of three zones as the quorum | Three calls instead of four. Elections would need the same quorum, and no longer survive any four failures. |
| A gateway sends all lookups to one node, which batches them by shard | At 33,000/s and 2 ms: 0.36 + 0.45 calls per read, against 0.9, and one more round trip. |
| A follower polls a majority by itself when the leader is late | Five more calls for the slowest tenth of the reads, on cores that are already the limit. |

I guessed that the 3.3 probes per request at 30,000/s on 120 machines came from the order of the steps, since 120,000/s ran first and left 72 shards. That was wrong: in ascending order, the first
step already had 67 shards, after the initial writes. With the spare probe below it had 2.2 probes per request, then 1.3 at 60,000/s, 0.6 at 120,000/s and 0.2 at the peak. 36 machines had 0.2 to 0.9 with 13 shards.
**So no design here makes the probes few at all rates.** At low rates they use idle capacity, and at the peak they are 0.1 to 0.5 per request.

## A spare probe in half as many rounds

Since each round waits for the slowest of exactly four voters, one stalled machine delays it until the next round replaces that voter. A run on 36 nodes whose host withheld about 300 CPU seconds
showed both levers. A fifth probe lowered the median round in nine of ten comparisons, by 9 to 41%, but the shorter rounds were also more frequent: 9 to 64% more probes. A least interval of 2.5 ms
saved up to 56% of the probes, and added up to 1.3 ms to the round. Together they should give fewer probes at the same latency.

On 36 separate machines, with 13 to 21 shards, that held. Each cell is one run. The hosts withheld a mean of 0.49 cores in the first column's second step and 0.36 in the other's, which favours the change.

| offered | four probes, every half round trip: GET p50; p99 in ms | probes per request | **five, every round trip** | probes |
|---|---|---|---|---|
| 18,000/s | 9.9; 68 | 0.94 | 9.9; 48 | 0.67 |
| 36,000/s | 13.5; 279, with a stall | 0.43 | 10.9; 49 | 0.33 |
| 72,000/s | 16.9; 87 | 0.19 | 16.5; 77 | 0.17 |
| Peak | 133,000/s | 0.10 | 150,000/s | 0.09 |

It is the default. The spare is sent only while rounds take 1 ms or more, so a quiet cluster with short links is unchanged.

## What stands in the way

| target | limit | attempts |
|---|---|---|
| 33,000/s on 36 nodes with a GET p99 of 10 ms | With no proof at all, the p99 is 14 ms at 20,000/s. The servers then use 17 of 24 cores, and the rounds are only 7% of that. In a trace of three leaders, in a disturbed run, a socket write held a thread for over 1.5 ms 916 times in 12 s, 3.1 s in all. Flushes and collections together held one for under 0.3 s. I infer that the kernel or the host takes the core from the writer. | The queue's fix: p99 47 → 28 ms. Shorter and longer intervals: 30 and 30. Views: 15. A spare probe, a shorter kernel slice and more threads: within the noise. |
| A peak of 145,000/s on 36 nodes | 165 µs per request, against about 240. Probes are 0.09 calls per request there, so no proof can close that gap. | In a step during which shards still split: 69,000/s before, 66,000 with the queue's fix, 72,000 with a longer interval, 60,000 with a shorter one, and 97,000 without rounds. Views, in a cluster of their own: 87,000 and 93,000. |
| 2.5 times the peak on 120 nodes | A gateway with 20 connections has nothing to batch. | Not measured again. |
| `hot-key` within 10 ms on 36 nodes | The overwrites use about 14 of the 17 busy cores. | [Relays](lookup-relays.md): p99 18.7 → 16.8 ms. In a disturbed run that served only 80,000/s: relays 72 ms, relays with a shorter interval 86, and the leader alone 78. |
| 250,000/s on 120 machines within 43 ms | A GET is three or four round trips, and a machine's round trip rises with its packets and its stolen CPU. A gateway that has lost two cores exceeds the limit by itself. | On 36 machines: the spare probe above, relays, and one busy shard for each machine, which held the limits at 36,000/s and had a GET p99 of 56 ms at 72,000/s. On 120, whose hosts withheld 0.6 to 0.9 cores, no step was within the limits: 79 ms at 30,000/s, and a peak of 287,000/s. |

The estimates of [compaction](garbage-estimation.md) also run rounds, although they need no proof. On 120 machines they were 6,000 to 8,000 reads a second at any client rate, and most of the 31,000 probes a second
during `hot-key`. They share the rounds of a busy shard, so they cost nothing at the rates that matter, and I left them.
