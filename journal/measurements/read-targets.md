# The read targets: profiles, limits and attempts

Where the default read path stands against targets R1 to R4, what limits it, and what was tried.

| target | needs | best seen here, in short steps | limit |
|---|---|---|---|
| R1: 36 nodes within the limits, 4 times release 0.3 | 33,000/s | 26,000/s on one machine; 27,000/s in one step of six on another | A wake-up for each of 3.6 messages per request |
| R2: peak of 36 nodes, twice | 145,000/s | 88,700/s, in the first 7 s of a peak | 1.5 messages per request, and a flat profile |
| R2: peak of 120 nodes, 2.5 times | 60,000/s against the alternating 24,100 | 47,600/s | 3.7 messages per request, which a gateway with 20 connections cannot batch |
| R3: nine nodes on a real disk within the limits, twice | 70,000/s | 70,000/s for 2 s, and not in every step | Splits in the first seconds, and then the disk |
| R4: `hot-key` on 36 nodes | A GET p99 of 10 ms | 10.6 to 13.8 ms; 9.0 to 9.9 with slower writes | Three paced stages in series, on cores that are 70% busy |

**No target is shown to be met by default.** These steps last 2 to 5 s and did not alternate with release 0.3, so they only compare variants. [The last comparison](default-path-with-features.md) has steps of 60 s.

## Method

Virtual machines with 32 AMD EPYC vCPUs and no other program; the setups are those of [the manual](../../docs/performance.md#one-machine). The build is `c1215da` with [the new caches](../decisions/block-cache.md).
Commit `f4b946f` has the scripts of the profiles, and `52ecb5b` and `725b68f` the switches and their scripts. The generator sets a switch in all nodes before each step, and the variants take turns in one cluster unless stated.
Stages come from `scripts/tracestages` on three gateways, or from counters of the waits over 6 ms. The host withheld at most 11 CPU seconds of a run, unless it is called disturbed. No run had an error or a wrong answer.

## Profiles

`perf` of all nodes, in percent. The second group overlaps the first.

| | R1, 26,000/s | R2, 120 nodes | R3, 70,000/s | R4, 105,000/s |
|---|---|---|---|---|
| CPU per request, µs | 560 | 545 | 250 | 160 |
| Calls; socket writes per request | 2.0; 3.6 | 2.3; 3.7 | 0.76; 1.2 | 0.37; 0.67 |
| HTTP connections, with S3 | 24 | 22 | 37 | 37 |
| RPC readers, with their inline handlers | 29 | 28 | 24 | 16 |
| RPC writers; blocking handlers | 7; 6 | 8; 7 | 5; 8 | 7; 11 |
| The Go scheduler | 24 | 8 | 15 | 22 |
| *System calls* | 51 | 29 | 42 | 49 |
| *Of those, sending on TCP; context switches* | 17; 16 | 12; 4 | 15; 11 | 17; 15 |
| *Allocation; marking* | 5; 1 | 6; 0 | 6; 1 | 4; 0 |
| *Pebble's point reads; compactions* | 1; 1 | 1; 4 | 2; 0 | 0; 0 |

No stage of a request is left whose removal would show. At the peak of nine nodes on four cores, the largest in user space are these, in percent of all CPU:

| stage | share |
|---|---|
| SigV4, with parsing its header | 4.1 |
| AES-GCM between nodes; MD5 | 4.0; 1.5 |
| Nine applies of each write | 4.0 |
| Parsing HTTP | 1.9 |
| The `select` in which a read waits for its batch | 1.5 |
| Lookups in the caches of records and blocks | 1.7 |
| Three readings of `CLOCK_BOOTTIME` | 0.9 |
| Authorization; routing | 0.7; 0.4 |
| Metrics, admission, and the audit log while it is off | Under 0.2 each |

Profile-guided optimization was tried twice ([0 to 4%](read-path-speed.md#a-second-round-four-attempts-and-no-gain-in-the-peak), and [a loss of 2 to 3%](../decisions/wake-ups.md#each-change-by-itself)), and so were
[rarer collections](cost-per-request.md#what-failed). Neither was repeated.

## Three slowdowns of nine nodes

| observation | cause | change |
|---|---|---|
| A peak 4% below release 0.3, and a higher PUT p99 | Six to eight busy shards in place of two. The comparison also had the audit log of `tyto dev` on: 130,200, 144,700 and 133,500/s, against 136,800, 140,700 and 138,200 without it and 131,000, 141,700 and 142,600 for 0.3 | [A higher split load on one machine](../decisions/load-levelling.md#nine-nodes-on-one-machine): +5%. `scripts/bench.sh` turns the log off |
| The peak falls with each new bucket | Each bucket splits four or five times, and those flushes made Pebble rewrite its data | [Rarer compactions](../decisions/journal-batching.md#compactions-after-splits) |
| The same, once the caches are full | The caches refused new blocks | [Another eviction policy](../decisions/block-cache.md) |

With the new caches, ten buckets in turn gave these peaks, in thousands a second. Each row is one cluster.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | one node's compactions |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Compaction after two flushes | 161 | 156 | 162 | 155 | 151 | 144 | 142 | 145 | 152 | 152 | 225 MB |
| **After six** | 159 | 154 | 167 | 152 | 160 | 161 | 157 | 164 | 165 | 148 | 69 MB |

Before both changes, on another machine, the last three of twelve buckets were 13% below the first three. The case of 19 buckets was not repeated.

## R1: 36 nodes within the limits

With the default of five busy shards, the GET p99 was 9.9 ms at 20,000/s in a cluster's first step, and then 7.5 and 8.1 ms at 26,000/s. At 33,000/s, on another machine, it was 19 to 30 ms. There 27% of the lookups took over 6 ms,
but only 6% waited that long for their round, and 0.4% for their bytes. So most of the tail is the way to and from the leader, which uses about three times the mean CPU, while the servers use 16 of their 24 cores.

| attempt at 33,000/s | CPU, µs | calls | GET p50, ms | GET p99 of three steps |
|---|---|---|---|---|
| Unchanged | 479 | 1.81 | 4.7 | 22, 19, 30 |
| Half the interval between rounds | 502 | 1.95 | 5.3 | 31, 25, 27 |
| At least 2 ms between rounds | 482 | 1.67 | 4.9 | 27, 23, 23 |
| Senders write extent reads and the replies to probes themselves | 476 | 1.77 | 4.4 | 32, 21, 19 |
| 15 ms between entries, and a linger of 20 ms; the PUT p99 exceeds 50 ms | 477 | 1.71 | 4.1 | 19, 23, 20 |
| No forwarded bodies | 498 | 1.88 | 4.7 | 24, 23, 16 |
| No blocks from the leaders of other zones | 490 | 1.86 | 4.9 | 23, 23, 44 |
| Eight busy shards (`--shard-split-load 9000`), in a cluster of its own | 492 | 2.05 | 2.8 | 13, 14 |

The last row suggested that the leaders were saturated. **That was wrong**: it did not recur in alternating new clusters, with steps of 3 s. More shards only lowered the peak by 8%, so the default stays.

| split load | GET p99 at 27,000/s, second step | at 33,000/s | CPU there, µs | peak, second step |
|---|---|---|---|---|
| 20,000, the default: five busy shards | 13.4, 9.3, 12.2 | 19, 16, 19 | 476, 471, 497 | 78,600; 86,000; 88,700 |
| 10,000: eight or nine | 11.0, 16.6, 11.9 | 25, 18, 14 | 521, 520, 513 | 81,800; 75,300; 79,300 |

Earlier attempts: [the round and its variants](../decisions/read-rounds.md#the-round-and-its-variants-36-nodes), [the gateway's queue](../decisions/lookup-waits.md#36-nodes), [wake-ups](../decisions/wake-ups.md#each-change-by-itself) and [views](../decisions/views.md).

## R2: the peaks

For 36 nodes, [the cost of a request](cost-per-request.md) has the profile and ten variants, and [lookup-waits.md](../decisions/lookup-waits.md#what-stands-in-the-way) five more. The target allows 165 µs, and `hot-key` alone costs 160.

On 120 nodes a request makes 0.89 lookups, 0.49 Raft envelopes, 0.31 extent reads, 0.28 appends and 0.15 probes. The target allows 400 µs, so a third of those would have to go. A typical GET waits 40 of its 43 ms for the
lookup, and the slowest 1% wait 184 of 201 ms. Even an extent read takes 12 ms, so those are waits for a core. Each attempt tried to turn that wait into larger batches.

| attempt, with 24 busy shards | requests/s of three steps | CPU, µs | calls |
|---|---|---|---|
| Unchanged | 47,200; 40,300; 42,300 | 549 | 2.26 |
| One lookup in flight for each gateway and shard | 43,000; 36,900; 42,000 | 583 | 2.18 |
| Up to 40 ms between entries, not 5 | 40,200; 44,500; 36,400 | 591 | 2.20 |
| Bodies are forwarded in an overload too | 31,000; 43,000; 43,600 | 620 | 2.33 |
| All three, and senders write their own frames | 34,600; 37,600; 42,500 | 622 | 2.04 |

None gains. Twenty connections spread over 24 shards rarely have two reads for one shard, and a shard gets a write only every 6 ms. Earlier attempts: [fewer shards and reads at followers](../decisions/read-rounds.md#followers), and
[fewer timers and threads](../decisions/wake-ups.md#each-change-by-itself).

## R3: nine nodes on a real disk

Each row is a new cluster with four steps of 2.2 s. A cell is the p99 of GET and of PUT, in ms.

| attempt | 50,000/s, while the bucket splits | 50,000/s | 70,000/s | 70,000/s | mean disk read at 70,000/s, ms |
|---|---|---|---|---|---|
| Unchanged | 68, 81 | 7.5, 23 | 9.9, 27 | 135, 383 | 1.3 |
| Unchanged | 79, 92 | 6.3, 23 | 10.0, 30 | 12.9, 111 | 1.0 |
| A hedge after twice the mean plus 1 ms, not four times plus 4 | 50, 70 | 8.8, 30 | 8.8, 26 | 12.7, 184 | 1.2 |
| A read that misses the page cache loads 128 KiB | 47, 79 | 6.4, 25 | 9.7, 33 | 8.6, 28 | 0.1 |
| Appends go through the page cache | 49, 58 | 7.5, 24 | 8.9, 27 | 10.0, 31 | 0.4 |

I expected the hedge to set the tail, since an earlier cluster had a GET p99 of 11 to 14 ms at 35,000, 50,000 and 70,000/s alike. It does not. At 70,000/s, 2 to 7% of the lookups take over 6 ms, against 0.1% of the rounds and up to 0.6% of the
fetches. The servers then use 17.5 of their 24 cores, so the GET limit is reached there even while the disk is fast. In the last step the disk slowed in three clusters of five, and failed the PUTs first.

A second pair ran at 65,000/s, with four steps of 2.7 s after the splits:

| | p99 of GET | p99 of PUT | mean disk read, ms |
|---|---|---|---|
| Unchanged | 11.8, 13.1, 18.6, 14.0 | 33, 78, 197, 246 | 3.6 |
| A miss loads 128 KiB | 9.5, 7.9, 9.4, 14.5 | 30, 72, 77, 133 | 0.3 |

So reading ahead shortens the tail of GET, but the PUTs still miss their limit once [the disk slows](disk-limit.md), about 10 s after the initial 5 GB. It is not adopted. It gains because all of this data fits in the page cache, and
would multiply the device's bytes by up to twelve where it does not, which was not measured. Appends through the page cache have one run.

## R4: a hot key on 36 nodes

The GET p99 was 12.6 and 13.5 ms, at a p50 of 5.4 and 5.9. In the gateway a typical read waits 4.6 of its 5.0 ms for the relay, and the slowest 1% wait 9.0 of 10.0 ms; no collection overlapped them. That wait is three paced stages
in series: the gateway's interval, the relay's and the leader's round. The overwrites make 0.16 of the 0.37 calls per request.

These steps of 1.7 s are of two more clusters. The host withheld 55 CPU seconds from the second in about a minute, so it is disturbed.

| attempt | CPU, µs | calls | GET p50, ms | GET p99 of three steps | PUT p99 | GET p99, disturbed |
|---|---|---|---|---|---|---|
| Unchanged | 160 | 0.36 | 5.7 | 12.1, 10.6, 13.8 | 22 | 25, 22, 22 |
| Senders write their own frames | 158 | 0.37 | 5.4 | 13.1, 11.5, 11.9 | 22 | 23, 23, 19 |
| That, and all three intervals at most half as long | 167 | 0.45 | 5.7 | 14.9, 12.5, 15.1 | 25 | 21, 25, 22 |
| No relays; each gateway asks the leader every 2 ms | 146 | 0.33 | 4.7 | 13.7, 9.1, 12.9 | 22 | 28, 21, 29 |
| 15 ms between entries, and a linger of 20 ms | 154 | 0.34 | 4.9 | **9.6, 9.0, 9.9** | 40 | 24, 20, 17 |

Shorter intervals add messages as fast as they remove waits. The last row is within the limits, barely, because the overwrites then disturb the leader less often. It is not adopted: it nearly doubles the latency of writes, and put
`mixed` at 33,000/s over the PUT limit in all three steps. Those delays for only a shard with a relayed key were not tried.

Earlier attempts: [followers and a shorter interval](../decisions/read-rounds.md#the-hot-key), and [relays](../decisions/lookup-relays.md#measurements).
