# Pacing the writes of shared connections

## Problem

At 445,000 requests/s, each of 120 servers sends about 10,600 small messages a second to 119 peers, in 9,200 socket writes. A peer gets one every 13 ms, so almost none
share a packet. A server then has 38,000 packets a second, and a plain call takes 20 ms in place of 2.5. [The main job](../measurements/main-job-on-120-machines.md) has the machines and the method.

Each layer already had its own batching: lookups by shard, entries by shard, appends by extent. None could combine a lookup with the reply to another node's read.

## Design

A connection leaves an interval between two writes. The first message after a pause leaves at once, so a quiet link pays nothing. One goroutine makes all due writes each millisecond.
No message is changed, dropped or reordered, so no protocol depends on it. [The manual](../../docs/transport.md#writes) has the values.

| decision | chosen | rejected |
|---|---|---|
| When to pace | While the machine's CPU is 58 to 70% used or stolen. That includes the kernel's work on packets, which the process cannot see | A budget of writes a second: it fits one kind of hardware, and would pace the few leaders of 36 processes by 14 ms. The queueing delay of calls: it includes the peer's own interval, so it feeds on itself |
| How long | In proportion to TCP's least round trip, which no waiting inflates | A fixed time: on loopback or in one rack it would be most of the latency |
| Read rounds and Raft | A tenth of the interval, because a lookup and a commit contain such a round trip | The same interval: 25 ms more for each GET, for 12% fewer packets |
| The gateway's own wait for a batch of lookups | Off on a paced link, where 32 requests may be in flight. With the usual 8, a shard of 18,000 reads a second was at that limit, and about 5% of all reads shared a request, so had waited | Both: that wait follows the measured delay, which would include the pacing |

## Measurements

Temporary switches changed the variant between steps of 12 to 14 s in a running cluster. Each row is one step, and its p99 depends on which machines were starved then. The median and the packets are the steady figures.

### 120 servers at 445,000/s, before the other changes

Commit `cdc403c7` has these switches. In three steps a client fell behind, and their p99 says nothing.

| interval; for control, ms | packets a request | GET p50, p90, p99 in ms | PUT p50 | idle cores of a server |
|---|---|---|---|---|
| None | 10.1 | 78, 167, 367 | 206 | 0.95 |
| 15; 5, with every write on a tick of 3 ms | 7.5 | 84, 203, - | 188 | |
| 25; 8 | 6.7, 6.8 | 90, 169, 395; 86, 167, - | 169, 171 | 1.12 |
| 25; 25 | 6.0 | 111, 202, - | 181 | |
| 40; 10 | 5.8 | 102, 183, 379 | 187 | 1.16 |
| A budget of 4,000 writes a second | 6.3 | 98, 180, 473 | 192 | 1.12 |

**By itself, pacing gained nothing for a GET.** It saved a third of the packets, and added what the network's queue lost. I had expected 51 µs for each saved packet, the figure of an earlier run.
The marginal cost at this load is 14 µs: most of those 51 are wake-ups, which a busy machine no longer has.

### 24 servers, at the same rate for each

These steps looked for the cause of the 20 ms. All rows but the first are without the gateway's wait for a batch. A bare echo beside the load took 3 to 5 ms at the median in all.

| variant | packets a request | GET p50, p99 | PUT p50 |
|---|---|---|---|
| With the gateway's wait | 7.6, 7.7 | 38, 158; 34, 125 | 90, 77 |
| Without it | 8.4, 8.4 | 27, 94; 25, 134 | 74, 73 |
| **Paced at 8; 2 ms** | **5.1** | 28, 129 | 66 |
| CUBIC in place of BBR | 8.3 | 29, 152 | 83 |
| Tyto at nice 15, so that the tunnel runs first; with `SCHED_BATCH` | 8.2; 8.5 | 30, 170; 27, 140 | 81; 71 |
| `GOMAXPROCS=2` | 7.6 | 43, 197 | 120 |
| A read round every 2 to 3 ms, in place of 8 | 8.9 | 31, 175 | 93 |

The gateway's wait cost 9 ms to save 0.8 packets, and pacing saved 3.3 for 2 ms. So pacing replaces it. The congestion control and the kernel's scheduler were wrong guesses.

### 120 servers at 445,000/s, with that replacement

Commit `9c7ad409` has these switches, beside [placement by stolen CPU](stolen-cpu.md) and fewer envelopes.

| interval; for control, ms | packets a request | GET p50; p99 of the median client | PUT p50 | bare echo p50, p99 |
|---|---|---|---|---|
| None | 9.4, 9.3 | 86; 281, and 70; 260 | 226, 187 | 11, 118 and 10, 87 |
| 6; 1.5 | 8.5 | 73; 255 | 199 | 9, 248 |
| Up to 12; 3, by the utilization | 8.1, 8.1 | 61; 217, and 65; 254 | 163, 172 | 7, 58 and 8, 86 |
| 12; 1 | 7.6 | 61; 238 | 161 | 7, 74 |
| **20; 5** | **6.6** | **63; 207** | **146** | 5, 41 |

Up to 20 ms, the shorter queue in the network repays the wait. That step also had the least stolen CPU, so its p99 is flattered. The default is 20; 2.

## Computed and not built

| design | why not |
|---|---|
| Lookups over two hops in a grid of 11 by 11, so that 20 links carry them in place of 119 | About 5,300 writes a second at 12 ms, against 5,600 for direct links at 20 ms, for 14 ms more and a third machine that can be starved. Reads and commits would stay on sparse links, with nothing left to share a packet with. |
| Fixed groups of nine voters | Rounds and Raft are 2,200 of the 10,600 messages, and a leader's are on eight links already. The lookups and reads between all pairs would remain. |
| A lookup that avoids a starved leader, by a follower's own poll of a majority | A new proof, for a tail that placement removes. The starved gateways themselves would remain. |

## What it costs

A machine that other programs keep busy paces too, and its calls over links of 1 ms then take up to 20 ms longer each way while the link is in use. There is no switch.
