# Read paths for 120 nodes

## The problem

With a realistic data set, about two GETs in three miss the gateway's cache. In the release a miss makes two calls, and the leaders answer every
validation, so the busiest node has two to four times the mean node's packets.

**The outcome: the load is more level and packets fell by 15%, but the sustained rate within the limits did not rise.** The clock
probes of I14, which the release lacks, are in every new figure.

## What was built

Leased followers answer reads, and return the block with the record. The plan had a release index that every reader, condition and listing must respect.
It proved simpler to **apply only released entries**: the leader holds its apply queue until the roster has acknowledged, and announces as
committed only what it has applied. No other code knows about releases. Receipt is the ordinary Raft acknowledgment, so it includes the follower's fsync.

Followers keep no stamps. A table of 16,384 slots holds the last received entry for each key hash, and a read waits only for that entry.

Commit `ef0cc7e` has four designs behind `TYTO_READ_DESIGN`:

| Name | Who answers | Bytes |
|---|---|---|
| D, kept | A voter in the gateway's zone, by key hash | With the record |
| `leader` (B) | The leader | With the record |
| `any` | One of the nine voters, in any zone | With the record |
| `no-blocks` | As D | A second call |

## 60 machines

`mixed` at 125,000 requests/s on machines of 4 cores. **One run each**, of 12 to 20 s, mostly with shards still splitting, so only the counts and large
differences mean much. The designs with followers split at a load of 4,000, and the others at 10,000. Cross-zone bytes are per client byte.

| Data | Design | Calls per GET | Packets per request | Cross-zone bytes | Busiest node | GET p50, p99 | PUT p50, p99 | LIST p99 |
|---|---|---|---|---|---|---|---|---|
| Cold: 1.5 million objects | Release | 1.10 | 9.0 | | 2.23 | 16, 93 | 71, 242 | 89 |
| | D | 1.05 | 8.9 | 0.5 | 1.31 | 21, 92 | 102, 255 | 124 |
| | B | 0.89 | 8.1 | 1.0 | 2.35 | 16, 131 | 68, 266 | 105 |
| | `any` | 0.98 | 8.7 | 0.9 | 1.48 | 18, 92 | 96, 328 | 158 |
| | `no-blocks` | 1.25 | 9.4 | 0.6 | 1.43 | 22, 85 | 96, 244 | 118 |
| Hot: 24,000 objects | Release | 0.67 | 7.3 | | 2.80 | 9, 204 | 73, 367 | 206 |
| | D | 0.71 | 7.9 | 0.6 | 2.20 | 12, 62 | 58, 186 | 99 |
| | B | 0.55 | 6.2 | 0.8 | 3.07 | a backlog of 10 s | | |
| | `any` | 0.72 | 7.6 | 0.8 | 2.09 | 18, 2,376 | 87, 2,507 | 2,392 |
| | `no-blocks` | 0.88 | 8.2 | 0.6 | 2.14 | 14, 103 | 59, 239 | 137 |

With the [shared connection](shared-connection.md), `hot-key` at 50,000 reads a second had a GET p99 of 46 ms with D, 53 with B and 78 with the release. The busiest node had
4.0, 9.5 and 8.2 times the mean. After that run, body offers were removed, hot reads left the leader, and their interval began to double with each request in flight.
Those three were not measured on separate machines, because a server was lost before that run.

D was kept: it halves B's cross-zone bytes, and held up on hot data. B has the fewest calls. A roster costs a PUT about 30 ms at the median under
this load, and a LIST about 20 to 35 ms at p99, probably because it waits for every received write. `--roster-read-rate -1` leaves all reads to the leaders.

## Nine nodes

A roster lowered the peak in each of three rounds on a very noisy host: 38, 64 and 133 thousand a second against 66, 70 and 148. In the one quiet round, `hot-key` had a GET
p99 of 27 ms against 14. So rosters need more than 18 nodes by default. Nothing between 9 and 60 was measured.

## 120 machines

One run each, of 15 s. Cells give the result at 120,000 and at 250,000 requests/s. All but the release have the shared connection.

| Variant | Shards | Calls per GET | Packets | Busiest node | GET p99 | PUT p50 | PUT p99 |
|---|---|---|---|---|---|---|---|
| Release | 28; 39 | 1.45; 1.27 | 12.3; 9.8 | 3.9; 2.2 | 99; 108 | 54; 85 | 198; 274 |
| **D** | 34; 35 | 1.35; 1.07 | 11.3; 8.4 | 2.1; 1.8 | 45; 87 | 50; 102 | 127; 303 |
| D, split at 4,000 (the higher rate ran first) | 76; 75 | 1.23; 1.20 | 12.0; 9.1 | 1.3; 1.7 | 56; 2,572 | 51; 758 | 142; 2,818 |
| D with [several appends in flight](append-window.md), `99fb826` | 33; 35 | 1.34; 1.08 | 11.7; 8.6 | 2.5; 1.7 | 67; 111 | 47; 106 | 148; 340 |
| That with [forwarded lookups](forwarded-lookups.md) (A), `4030678` | 32; 33 | 1.27; 1.03 | 11.6; 8.5 | 2.3; 1.8 | 63; 115 | 43; 102 | 193; 322 |

Both of the last two were reverted. Their cross-zone bytes were 0.6, and neither ran on the hot data set. D alone later gave a GET p99 of 100 to 132 ms at 250,000/s, so these single runs show no gain, but
do not prove a loss. [performance.md](../../docs/performance.md#separate-machines) has the runs of 60 s. In a fourth, which began at 250,000/s, the release had a GET p99 of 1,139 ms,
and was then within the limits at 70,000/s.

## The limit

- **The hosts.** At 250,000/s the mean GET inside a server took 11 to 13 ms on machines with no stolen time, and 32 to 36 ms on the four that lost 1.2 to 1.4 of their
  4 cores. Their log syncs took 7 to 9 ms instead of 1. Every read and write has a good chance of touching such a machine.
- **The floor.** On 60 machines, cached GETs alone at the same rate per server had a p99 of 18 ms, and 28 ms with probes. The limit is 43.
- **Calls.** At 250,000/s a request makes 0.54 lookups, 0.32 extent reads, 0.22 Raft envelopes, 0.10 appends, 0.09 commits and 0.06 probes. The model
  predicted 0.60 to 0.78 calls per GET, and I measured 1.07. Over half of the lookups missed the voter's cache. A likely cause is that each of the 36 generators has its own Zipf distribution.

## Wrong guesses

- **Bytes.** Objects of 1 KiB instead of 10 lowered GET p99 only from 92 to 68 ms.
- **Too few clients.** 24 instead of 14 changed nothing.
- **Read-ahead.** A server read 104 MB/s from its disk for about 330 small reads a second. Direct reads changed no latency, and were not kept. The waste remains.
- **Fewer threads.** `GOMAXPROCS=2` saved 13% of the CPU and gave a p99 of 1.2 s.
- **More shards.** They level the load and cost more than that gains: with 88 shards on 60 machines, Raft sent 0.59 envelopes per request instead of 0.19.
- **Counting a leader's read once for each member of its roster** (`178e9e2`), so that the manifests' shard would split. The busiest node fell to 1.24, but the cluster split
  into 348 shards, probably because reads that only a leader answers were multiplied too.

## Not tried

Followers that report their own reads for splitting; choosing a voter by its latency; leaving LIST and write-heavy shards to the leader; storing small objects on the voters.
