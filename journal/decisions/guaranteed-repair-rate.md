# A guaranteed rate for repair

## Problem

After a zone and two disks are lost, 80 survivors must copy 30 TB in 3.5 hours: 2.4 GB/s, or 30 MB/s for each. The clients' p99 may rise to 1.5 times its value without the zone.
On 120 machines at 120,000 requests/s, repair moved [0.2 to 0.7 GB/s](../measurements/where-the-time-goes.md#a-zone-is-killed-and-rebuilt), and 30 MB/s for each node once the clients had stopped.
So [the throttle](repair-rate.md) was the first limit. It compares three means of 250 ms with their baselines, and follows the worst. Stolen CPU stalls those machines
whatever repair does, so some mean is too high in many intervals. A low limit also means transfers of 32 KiB, five at a time, which the round trip then limits.

## Decision

Extents that lack copies have their own limit in each direction, with a guarantee of 54 MB/s received and transfers of 5 ms. The leader marks such a request with `is_repair`, and the destination
passes the mark to its sources. A node of release 0.4 ignores it. Moves, decommission, scrub, compaction and encoding keep the old limit.

An unconditional guarantee would flood a link of 200 Mbit/s, where unthrottled repair had given a p99 of 4.4 s. So it yields when the *minimum* latency of an interval is too high, as CoDel does:
a stall raises a mean, but only a standing queue delays every operation.

## The model

The real coordinators, stores and throttles of 120 nodes ran in virtual time, with all sizes and rates divided by 64. Figures are scaled back. There were 70 GB in extents of 1 to 85 MB and eight leaders.
A round trip took 20 to 60 ms, a row's lookup 40 ms and its update 80 ms. Foreground latencies were log-normal and ignored repair, and nodes stalled for a mean of 80 ms every 3 s.
A tenth of the nodes stalled every 0.3 s, and had slow disks. The model needed patched constants, and is not in the repository. Each row is one run, and adds to the last row that was kept.
Rates are from 10 to 90% of the bytes, and repeats differ by about 3%.

| Step | GB/s | Received over stored bytes | What it showed |
|---|---|---|---|
| The old limit alone (its first 20 s) | 0.73 | 1.27 | Close to the machines' rate |
| A guarantee of 40 MB/s; a source may send 1.5 times that | 2.41 | 1.10 | |
| A step of a restore ends without discarding its reads ahead | 2.45 | 1.06 | Each step of 2 s had dropped up to four windows. I attribute the rest to the model's small messages |
| Nodes with stolen CPU are the last sources and destinations | 2.46 | 1.06 | Their share of the bytes fell from 10% to 0.1%, at the same rate |
| Not kept: eight windows ahead, and a faster start | 2.35 | 1.06 | With five streams on a node, its limit binds, and not the round trip |
| 45 MB/s, and six long copies for each node | 2.54 | 1.06 | |
| 54 MB/s | 3.09 | 1.05 | The present code |

| Other cases | GB/s |
|---|---|
| No failed disk, 40 MB/s: 360 tasks for each leader, and 90 | 2.62 and 2.81 |
| Not kept: 90 tasks for each leader with failed disks. That also cut the share of safer extents, while urgent ones ran, from 45 tasks to 11 | 2.16, against 2.41 |
| No failed disk, extents of 1 MB, 45 MB/s | 2.99. Round trips to the table do not limit them, because they keep the 360 tasks |
| 110 GB in the code 12+9, bytes received: the old limit, and 54 MB/s | 0.30 and 2.59 |
| Not kept: the same, with the fragments of nodes that lack CPU last | 2.08. Their share fell only from 7% to 4%, because a rebuild needs 12 of the 13 |

By calculation, a table of 2 PB is scanned only every 15 minutes, and a scan queues at most 8,192 extents. So a leader now scans again when a truncated queue has run out. That was not measured.

## Wrong guesses

- **I first compared the minimum only with 1.3 times the baseline.** On a modelled link of 6 MB/s the queue did not drain within a probe, the baseline rose to 130 ms, and the delay reached 500 ms.
  The probe's own minimum is far less affected, so 20 ms above it is a second bound. With that, and growth by 4% in place of fixed steps, the worst delays are 19 ms at 24 MB/s and 41 ms at 12 MB/s, with 80% of the link used.
  At 6 MB/s it is still about 250 ms.
- **A margin of a third seemed enough,** since the model reached 2.4 GB/s with it. The machines reached 1.86.
- I meant to make the old limit robust against noise too. That would have raised compaction and rebalancing under every load, which nothing asks for.

## On 120 machines

One run of `99378d29`, which had only the guarantee of 40 MB/s. The median node's limit stayed at that value. A p99 is the median over the seconds of the slowest client's.

| Period, in seconds after the kill | Repair, GB/s | GET, PUT and LIST p99, ms |
|---|---|---|
| All zones | 0 | 117, 277, 391 |
| 4 to 16: seals, and the last copies of open extents | 0.60 | 182, 249, 195 |
| 19 to 37: from 10 to 90% of 42 GB | **1.86** | 180, 269, 223 |

The rate was 2.0 to 2.6 GB/s for 12 s, and then fell for 25 s. I infer that the last copies were those of the nodes that lack CPU. The baseline includes some repair, so the script now takes it later.
The mean node used 58% of its guarantee, from which the present one follows.

The second run, of `32b899ac`, had all the kept steps of the table, and 54 MB/s. All keys were read back. It had no wrong answer, and its only errors were 11,049 lost connections.

| Period | Repair, GB/s | GET, PUT and LIST p99, ms |
|---|---|---|
| All zones | 0 | 108, 211, 171 |
| 12 to 24: without the zone | 0.001 | 121, 191, 155 |
| 28 to 51: from 10 to 90% of 66.5 GB | **2.29** | 148, 242, 195: 1.22 to 1.27 times |

**That misses 2.4 GB/s by 4%.** The rate was 2.7 to 3.9 GB/s for 10 s, and then fell steadily. A tenth of the nodes had yielded to between 12 and 31 MB/s. The repair had only about 900 copies, so most destinations
were chosen in its first seconds, and I infer that the faster nodes ran out of work. A repair of hours would keep them busy, but none was measured.
The mean node used 53% of its guarantee, and the p99 has room, so 60 MB/s is the next value to try. The model had predicted 3.09 GB/s, so it overstates the rate by about a third.

## What it costs

- On links of 200 Mbit/s (`scripts/bench-limits.sh`, with a guarantee of 45 MB/s), two alternating runs gave a GET p99 of 23 and 30 ms against 29 and 24 before, and a node repaired 6.0 and 8.4 MB/s against 6.9 and 6.7.
- Where the CPU is short for all nodes alike, repair takes its share. With eight survivors on four shared cores and 1,500 requests/s, it moved 187 to 272 MB/s in three runs, and the GET p99 rose 1.6 to 1.9 times.
  The old limit moved 49 MB/s there, without a rise (one run).
- Slow disks were not measured again.
