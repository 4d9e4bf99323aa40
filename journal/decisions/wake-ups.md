# Wake-ups, and the cost of a request below saturation

## Problem

On 36 nodes (N36: 24 cores, disks in memory) a request of `mixed` costs about 250 µs at the peak, 580 at 28,000/s and 880 at 16,000/s. So the servers are 60% busy at a sixth of their peak,
and the latency limits fail long before it. [The cost of a request](../measurements/cost-per-request.md) was measured mostly at the peak. This entry counts what a request causes below it.

## What a request causes

`e64e8bd` on N36 at 16,000/s, with four leaders:

| per request | count |
|---|---|
| Socket writes between nodes | 4.4, of which 1.5 are lookups and their replies, and 0.9 extent reads and theirs |
| Messages received, with the client's | 5.4 |
| Context switches | 10.7. One costs about 30 µs: 109 µs went with the 3.7 that the bound below removed |
| Page faults, while the caches fill | 1.9 |

TCP segments sent, on 36 nodes at 2,000/s in their own network namespace, with blocks from leaders and forwarded bodies. Connections are then about as sparse as on 120 machines.

| purpose | per request |
|---|---|
| The client's request, the response, and the client's ACK | 3.0 |
| Read rounds and their replies | 2.6 |
| Lookups and their replies | 1.7 |
| Raft, with its pings | 1.4 |
| Extent reads; appends; commits, all with replies | 0.4; 0.3; 0.2 |
| Heartbeats, repair's polls and keepalives | 0.3 |
| Pure ACKs between nodes: by the 40 ms timer; at once | 0.5; 1.1 |
| All, from the kernel's counter | 11.3 |

`perf` of N36 at 20,000/s on a busy machine, in percent: HTTP and S3 19, RPC readers with their inline handlers 22, RPC writers 14, blocking handlers 7, the Go scheduler 19, its monitor thread 2.
The kernel's context switches and wake-up interrupts are 25% of the whole, and no other function has 2%. The collector and listings have under 2% each.

**An idle node makes 1,050 context switches a second**, and uses 4% of a core: 1.5 cores on N36, and by extrapolation 5 of the 24 on 120 nodes. That was measured in a new cluster, which still wrote its logs.
170 of its timers a second are the [stall timer](slow-nodes.md). A Go timer costs about five switches: the poller wakes, starts a second thread, interrupts that one's poll for the next timer, and the monitor thread wakes twice.

## The tail

Every node logged its slow lookups and extent reads, with the peer, and its collections. These are four steps of N36 at 16,000 and 22,000/s.

| | lookups | extent reads |
|---|---|---|
| Over 8 ms | 6 to 21% | 0 to 0.8% |
| Of those, overlapping a collection of the gateway; of the peer | 0 to 2%; 4 to 7% | Too few |
| Of those, in a burst at one peer: with four leaders; with seven or eight | 51 and 78%; 14 and 15% | 0 |

So **the tail is the lookup, and garbage collection is not its cause.** With one leader at 3,000/s on a quiet machine, the median lookup took 2.0 ms and an extent read 0.3: the read round
was 1.4 ms, and the gateway's queue 0.3.

## Each change by itself

All nodes switch a variant every 310 ms, so each row shares its cluster and its disturbances with the first. These are three clusters of N36 (`21308b5`, `scripts/xp.sh`). The host withheld
99 to 267 CPU seconds in each, so only the ratios count. Latencies start in the gateway.

| variant | CPU at 16,000/s, µs | switches | GET p50, ms | CPU at 28,000/s, µs |
|---|---|---|---|---|
| `e64e8bd` | 913, 884, 910 | 7.8, 10.7, 9.5 | 15.0, 3.3, 5.8 | 593, 576, 562 |
| Every sender writes its own frames | 906, 859, 890 | 8.0, 10.0, 9.2 | 14.5, 3.3, 6.6 | 615, 574, 558 |
| That, and disk reads on the RPC reader (unsafe) | 925, 864, 896 | 7.4, 10.0, 9.2 | 16.1, 3.3, 5.7 | 585, 580, 564 |
| `SCHED_BATCH` | 873, 890, 866 | 7.1, 9.8, 8.4 | 12.7, 3.3, 5.7 | 570, 560, 544 |
| A time slice of 0.3 ms | 945, 872, 914 | 8.8, 10.8, 10.0 | 13.0, 3.3, 5.4 | 601, 610, 565 |
| **The bound for hand-offs:** a patched Go scheduler that wakes no thread until eight goroutines wait | 864, 775, 811 | 5.8, 7.0, 6.7 | 13.2, 2.6, 4.4 | 532, 543, 518 |
| That, and a pause of up to 0.6 ms before each blocking poll | 917, 822, 846 | 6.7, 8.1, 7.3 | 12.4, 2.9, 4.4 | 569, 563, 531 |

No removal of hand-offs can therefore save over about a tenth of the CPU, or a quarter of the latency.

The next clusters ran `c740090`, which has the kept changes, and each row undoes one or adds one. The first of each three was disturbed. A peak's variants differ by up to 7% by chance.

| variant | N36 at 20,000/s: CPU, µs | switches | socket writes | GET p99, ms | N36 peak, thousands/s | 120 nodes, peak |
|---|---|---|---|---|---|---|
| All kept changes | 808, 774, 783 | 8.0, 8.6, 8.9 | 3.9, 4.6, 5.0 | 24, 11.2, 9.6 | 53, 80, 78 | 33, 40, 43 |
| No [blocks from leaders](blocks-from-leaders.md) | 839, 794, 795 | 8.1, 8.8, 9.2 | 4.2, 4.9, 5.2 | 32, 15.4, 10.8 | 57, 80, 84 | 31, 39, 41 |
| No batched writes | 794, 800, 793 | 8.4, 9.1, 9.4 | 3.9, 4.5, 4.9 | 23, 13.0, 11.0 | 55, 76, 87 | |
| A stall timer of 25 ms | 765, 757, 762 | 7.6, 8.1, 8.5 | 3.9, 4.5, 4.9 | 32, 13.0, 10.0 | 51, 80, 82 | 32, 40, 41 |
| `GOMAXPROCS` by load, from 1 to 4 | 727, 696, 690 | 5.8, 6.2, 6.3 | 4.0, 4.7, 5.1 | 32, 9.6, 22.5 | 54, 82, 86 | 30, 35, 38 |

At their clients, the two quiet clusters had a GET p99 of 13.7 and 12.5 ms at 20,000/s, over all variants. **None of these changes raises a peak.** The peaks are of a new bucket's first 17 and 22 s, with cold caches.
On 120 nodes a gateway has 20 connections for over 20 shards, so 0.88 lookups per request remain at the peak, and a request makes 4 to 5 page faults while the heaps grow.

These ran on four cores of a busy machine, once each unless stated:

| variant | result |
|---|---|
| **Batched writes** of rounds, lookups and their replies (kept) | 12 nodes with four threads each at 3,000/s: switches 15.3 → 14.2, those of the leader 3.24 → 2.90, its CPU -2%, and the same socket writes |
| A stall timer of 25 ms | 24 nodes at 2,200/s: switches 19.5 → 17.8, CPU -2%; beside direct lookups, -5% |
| `GOMAXPROCS` by load, from 1 to 4 | There: switches 12.2, CPU -12%, GET p99 18 → 28 ms |
| Profile-guided compilation | Two clusters at the same time, twice: CPU +2% and +3% |
| Leaving one byte in the receive queue | Pure ACKs between nodes 1.6 → 0.9 and 1.5 → 1.2, but more segments in all, and five to ten times the loss probes. I did not find out why |

## What was kept

`Transport.BatchWrites`. On 36 machines, the profile of the busiest leader had as much time in `futex` wake-ups as in its socket writes, 14% each, and it woke a writer goroutine for every
message that it read. The goroutine that ends a round now writes the replies and the next probes itself. Unlike a direct write by each sender, that keeps one write for each connection.

The scope is explicit. Deferring all writes while any reader runs would cover Raft too, but a handler that waits for a mutex would then hold back the whole node's heartbeats.

## What was not kept

- **Fewer threads** help only where nodes share cores. With one thread, each `fsync` and each time slice of a compaction stops the node's polling.
- **The byte in the queue** (`eb72701`). Linux sends an ACK when a read empties the queue after two short segments, even if the reply follows at once. Peeking avoids that, but a close then resets the connection.
- **A cheaper stall timer.** A `timerfd` in the poller would cost one switch in place of five. But a saturated process polls late, so a busy leader would report stalls and hand over; a longer
  interval lowers the followers' values, which hold back handovers in an overload. It needs those overload runs again, for 2 to 5% of the CPU below saturation. I expected a tenth of the peak on 120 nodes, and it gains nothing there.

## What stands in the way

33,000/s at the 60% of the cores at which the limits hold allows 440 µs a request. The client's two messages, HTTP and S3 cost about 160, and a message between nodes 85 to 100 with its
wake-ups. That leaves three messages per request, and the lookup with its round needs two to three by itself at that rate. The rest is the lookup's latency at its leader, which no saving elsewhere shortens.

A peak of 145,000/s allows 165 µs, and the measured one costs 260 with 1.4 socket writes. Twelve nodes on four cores need 138 µs for the same mix with 0.9, so a part of the difference is the machine's shared caches and memory; I did not separate it.
