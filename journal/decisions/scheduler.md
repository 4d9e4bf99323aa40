# One scheduler for each disk and link

## Problem

Small requests must stay within their limits while large ones saturate the disks or the links (W4). Repair must use 70% of the idle
bandwidth and raise the p99 by at most half (W5). No node knows the speed of its disks or its link.

`scripts/bench-limits.sh` runs nine nodes in network namespaces, with disks in memory. Each link is a FIFO queue of 50 ms in each direction,
and a disk is a FIFO queue of a fixed rate. Latencies below are p50 / p99 in ms. Unless a table says otherwise, a figure is one run of 4 or 5 s on four
cores of a shared machine, where repeats differ by up to a factor of three.

| Before, small requests | Alone | Beside the large load |
|---|---|---|
| Links of 200 Mbit/s, large GETs | GET 2.2 / 6.2 | GET 2,572 / 4,555, a growing backlog |
| Links of 100 Mbit/s, large PUTs | GET 2.1 / 6.4 | GET 1,638 / 2,769, with 648 errors |
| Disks of 50 MB/s, large PUTs | PUT 4.6 / 6.8 | PUT 496 / 1,262 |
| Links of 100 Mbit/s, repair with a zone down | GET 2.3 / 8.1 | GET 24 / 123; repair takes 32% of the idle rate |

The time is spent waiting in those queues: a GET crosses links eight times in series, and each crossing passes two queues. So the limit
of 10 ms, of which an idle cluster's p99 uses 5, leaves about 0.3 ms for each queue. That is 4 KB at 100 Mbit/s, and 375 KB at 10 Gbit/s.

## Options

| Option | Verdict |
|---|---|
| Priority marks (DSCP, `SO_PRIORITY`) | Not built. They need configured switches for the queue in front of the receiver. |
| A token bucket that foreground bytes debit | Not built. It needs the link's rate, sees only the sender's queue, and reacts after a burst. |
| Grants from the receiver | Not built. They need new messages, put two wake-ups into the control loop, and do not reach S3 clients. |
| **A window that follows the delay** | Chosen. The bytes in flight bound the queue at any bottleneck, and foreign bytes slow the window's clock at once. |

On a link, `SO_SNDBUF` enforces the window, so the kernel's acknowledgments clock it and no message changes. The signal is TCP's round trip.
On a disk, it is the latency of a piece. Both use `delayWindow`. The hard part is the *ambient delay*: a fixed target starves the window on a
disk that seeks, on a path with jitter, and behind the queue of another tenant.

## Disks

| Step | Result |
|---|---|
| Pieces through a window, and slots for each class | Small PUT on disks of 50 MB/s: 496 / 1,262 to 18 / 82. Large bytes fell by 8%. |
| The same under large GETs, 40 MB/s, eight quiet cores | GET 2.6 / 6.1, PUT 11 / 25: within the limits. Not run without the window. |
| A further probe after a sudden slowdown | Model with 100 ms of latency: 16% of the rate to 90%. |
| A target of four times the ambient delay on slow disks | Model with 6 ms seeks: 22% of the rate to 38 to 48%, and the small p99 from 33 to 60 ms. |

## Links

Large GETs on links of 100 Mbit/s, 500 small requests a second.

| Attempt | Small GET | What it showed |
|---|---|---|
| 1. Smoothed round trip; probes at the minimal window | 38 / 117 | The ambient delay rose to 37 ms. The smoothed value lags by eight acknowledgments, and ten minimal windows are a queue of 5 ms themselves. |
| 2. Invert the smoothing; pause fully for a probe; windows under one piece by pauses | 7.8 / 18 | 86% of the link is used. But the model showed that 3 ms of jitter left 17% of the rate, and that a slightly higher target let background work take 71%. |
| 3. Restart idle connections at the node's mean rate; a receive window for uploads | Beside large PUTs: 11 / 50 to 5.9 / 31 | Each of 72 bulk connections had kept a stale window, and began with a burst of 100 KB. |
| 4. The least of two samples; a target that rises for small windows; a starved window adopts the present delay | 23 / 50 at 200 Mbit/s | Fair in the model, but the allowance no longer mattered: the ambient delay fed on itself. |
| 5. Scale only the allowance; adopt only after 0.4 s | 25 / 65 | A paused client's delayed acknowledgments (43 ms) stayed as its ambient delay. Connections without a delay of their own sent through the probes. |
| 6. All connections of a node pause; a connection drops its own ambient delay when that ends | 14 / 29 | Stable at an ambient delay of about 1 ms. This is the present code. |

I expected the allowance to set the latency. In every attempt the estimate of the ambient delay did.

A growth rule also trapped windows at one piece of 2,896 bytes when each acknowledgment arrived before the next write. Only a trace on unlimited links showed it.

### On a quiet machine

These runs have eight cores for each cluster and CUBIC. They are of attempt 4, with the link's windows switched off and on. Attempt 6 has been measured only in the row above.

| Load | Small GET p99 alone | Without windows | With windows | Large or repair bytes, without and with |
|---|---|---|---|---|
| Large GETs, 1 Gbit/s (one run, and two) | 5.3 | 48 | 20, 25 | A node sends 106 and 84 MB/s |
| Large PUTs, 500 Mbit/s | 5.1 | 2,769, with 2,764 errors | 56 | A node accepts 6.1 and 5.6 MB/s |
| Repair with a zone down, 200 Mbit/s | 5.2 | 12.5 | 10.4 | 15% and 23% of the idle rate, in the first 5 s |
| The same with one sample and half the allowance | 5.2 | | 7.5 | 34%, and 50% in the last two seconds |

**W4 is missed on links**, by two to six times, and held on disks under large GETs. **W5 is missed** in both of its parts.

## What it costs

- Where the CPU is the limit and the link is not, a busy receiver looks like a queue. With attempt 4 on unlimited links and eight saturated cores, nodes sent 372 and 288 MB/s
  against 458 and 387, and the small GET p99 was 43 to 46 ms against 72 to 74. With one sample instead of the least of two, they sent 281 and 205.
- In the model, two connections under 3 ms of random jitter get a median of 70% of the link, and 11% in the worst of 300 runs. No real path with jitter was measured.
- Uploads of clients that use BBR were bounded poorly in attempt 4: GET 356 / 668, against 4,653 / 6,324 without windows. I have not found out why.

## Memory

`flow.Memory` derives every share from `--memory-limit`. The queues of each peer and the state of requests have no share, so the node also
compares its live heap with the limit, and sheds. With 3,000 connections of 200 KiB objects on one gateway, its peak resident memory was 1,051 MiB without a limit and
352 MiB with `--memory-limit 300MiB`, which does not count the executable. It then served a third of the requests, and 210 got `ServiceUnavailable` rather than `SlowDown` (one run each).
One pool would let slow uploads take the memory of small writes.

## What stands in the way

- **The throttle remains**, as the only limit on the CPU that background work takes. With attempt 4 at 200 Mbit/s, repair took 5 to 12 MB/s of 23.5 with it and 9 to 16 without, after its first second.
  Replacing it needs a window on the scheduling delay. The journal's limiters for snapshots and scrub remain too.
- Nothing bounds the CPU of large requests, so on saturated cores small ones miss their limits whatever the links do.
- Repair is uneven: sources and destinations are chosen for each extent, so some links are idle while others are full.
- The harness loads its data on unlimited links, and pauses the large client meanwhile. That is harder on the estimates than a real link is.

## On separate machines

The windows are inactive on loopback, and the namespaces have no jitter. So only separate machines can answer whether the windows, which are on by
default, starve large transfers on a network whose delay varies. Nine servers and three clients are the smallest cluster for that.

Each server had 4 cores and `--cache-size 256MiB`; the MTU was 60,000. The builds alternated, with closed loops of 6 or 8 s on 45 files (`scan`) or 9 (`large`).
The first series had no build without windows. Cells are the three runs, in MB/s.

| Series | Load | `ec9f65f` | With windows | Without windows |
|---|---|---|---|---|
| 1 | `scan` | 1,825; 1,763; 1,760 | 1,416; 1,004; 1,294 | |
| 1 | `large` | 915; 952; 1,199 | 823; 784; 939 | |
| 1 | `full` | 1,247; 1,192; 1,699 | 1,473; 1,482; 1,434 | |
| 2 | `scan` | 1,560; 1,033; 1,478 | 1,460; 1,207; 1,400 | 1,783; 1,522; 1,534 |
| 2 | `scan`, p50 of its small GETs in ms | 50; 100; 60 | 26; 34; 31 | 56; 57; 45 |
| 2 | `large` | 1,085; 941; 826 | 809; 819; 761 | 967; 693; 967 |

The windows do not starve large transfers there. They halve the median of small GETs, and cost 9 to 27% of the large ones' rate. One run with windows had one error, whose cause was not recorded.
Every `scan` run, of all builds, reported wrong answers. They came from the generator, which took the write ID of another client's file from its footer; `4f468a0` fixes that.

A test in network namespaces found a worse case: with an MTU of 60,000 on a link of 2 Gbit/s, single PUTs of 8 MiB took 0.17 to 3.1 s, against 0.18 to 0.20 s without windows.

**The first decision: the windows of links are off unless `--schedule-links` is given.** They miss W4 anyway, they cost the rate of a lake's main traffic, and no test of the whole system runs them, since
those tests use loopback. The disk scheduler stays on. To become the default, the windows need that MTU case fixed, a promise test across namespaces, and a lower cost under jitter.

## Priority marks instead of windows

The windows of links are deleted; `e64e8bd` has them. They were never released, missed W4, and each of six attempts had failed on the estimate of the ambient delay. A queue that knows the
priority of a packet needs no estimate, so connections now carry [a DSCP and `SO_PRIORITY`](../../docs/scheduling.md#links), at no system call for a small request.

Links of 200 Mbit/s, 500 small requests a second, on four cores of a machine with a load of 30 to 80. Cells are the small GETs' p50 / p99 in ms, for each run. Alone, their p99 was 4.5 to 9.9.

| Attempt | Beside large GETs | Beside large PUTs |
|---|---|---|
| `e64e8bd`, CUBIC, offload units of 64 KB | 1,057 / 1,303 | 144 / 610 |
| 7. The same with BBR | 610 / 1,180 | 266 / 709 |
| `e64e8bd`, CUBIC, offload units of 8 KB, as in all rows below | 47 / 100 | |
| 8. [No read-ahead under congestion, and `TCP_NOTSENT_LOWAT`](busy-disks.md); FIFO queues | 34 / 69; 37 / 73 | 51 / 125; 39 / 82 |
| 9. Marks, with `pfifo_fast` at each sender (`PRIORITY=host`) | 7.9 / 26; 8.6 / 30 | 23 / 74; 19 / 69 |
| 10. Marks, with priority queues in the switch too (`PRIORITY=all`) | 8.8 / 39; 4.7 / 15; 5.2 / 15 | 29 / 107; 34 / 184 |

A node sends 20.5 to 23 MB/s of large GETs in rows 8 to 10, so the marks cost them nothing. Large PUTs lose: a node accepted 4.4 and 4.7 MB/s in row 8, 2.6 and 3.9 in row 9, and 1.9 and 2.2 in row 10.
I infer that the clients' unmarked uploads outrank the appends that store them, in the switch. Earlier runs with more load from other programs gave 4.7 / 18 and 20 / 68 in row 9, and 14 / 211 and 63 / 270 in row 10.

**A wrong guess:** I first credited the marks with the fall from 1,057 ms. Most of it came from the harness, whose offload units I had made smaller than the token bucket's burst. The first table of this entry has the same flaw.

With `--unthrottled-repair` and row 10, repair received 15 to 16.6 of 24 MB/s from its second second, with small GETs at 4.9 / 20 against 4.5 / 28 before it (one disturbed run). That may be a way to W5.

**W4 stays missed on links**, by 1.5 to 4 times beside GETs and by 7 or more beside PUTs:

- A GET passes 16 queues, and each may be sending an offload unit, which takes 0.3 ms at this rate. Faster links were not measured.
- A client's upload shares the queue in front of a node with that client's small requests. Only the receive window could bound it, and that needs the link's rate.
- A FIFO bottleneck ignores the marks. There the windows had reached 14 / 29.
- `fq_codel` and `fq` were not measured, because the kernel lacks them.

On disks of 5 MB/s beside large GETs, small GETs have 2.2 / 6.5 and small PUTs 76 / 230. A piece of 64 KiB alone takes 13 ms there. Saturated CPUs have [their own attempts](../measurements/write-targets.md#w4-small-requests-beside-large-ones).

## What was folded, and what stays

The writer, the reader, the decodes and the listings had ten semaphores of their own. Those of the decodes and the listings, 256 MiB together, were missing from the sum that `--memory-limit` divides.
One table in `flow` now has every share, `flow.Pool` enforces them, and each pool exports its use. The sum is computed from that table, so a share cannot be left out.

| Limit that stays outside | What it bounds | Why |
|---|---|---|
| `flow.Throttle` | Background bytes on links, and their CPU and disk time | It is the only scheduler that a FIFO link has: without it, the p99 during repair was [4.4 s](repair-rate.md). Taking only its role on disks away [doubled or tripled the median PUT](../measurements/write-targets.md#w5-repair) on slow disks, because a disk's window allows more delay than W5 |
| `s3.limit` | Request bodies, requests and connections, for each access key | It refuses instead of waiting, and keeps a reserve for other keys. The bodies' sizes come from the table |
| The journal's rates for snapshots and its scrub; its slots for log reads | The journal's disk; file descriptors | Pebble does that disk's I/O, which no scheduler delays. A snapshot restores a voter, and must not fall to the throttle's floor |
| Compaction's slots, and the writer's slot for relocations | Jobs that run at a time | They are mutual exclusion, or bound garbage in progress. The jobs' bytes pass through the schedulers |
| Slots for blocking lookups and block fills; hedged decodes; the segments of one upload | Goroutines, and added load | They count operations, not a share of a resource |
| Rates of orphan lookups, garbage estimates and log lines | Load on other nodes' shards, and on the log | The same |

So each data disk has one scheduler and each node one budget, but **a link has no single scheduler**: it has the marks, and the throttle for background bytes.
The fifth copy's backlog and the buffers of background jobs have fixed bounds and no share; only the check of the live heap covers them.
