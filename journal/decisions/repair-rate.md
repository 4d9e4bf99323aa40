# The rate of repair

## Problem

With a zone and two disks down, repair should keep the foreground p99 within 1.5 times its value and
use 70% of the idle bandwidth. No node knows its link's speed, and the loss of a zone changes the
foreground latency at the moment when repair starts, so a remembered baseline is wrong.

All nodes therefore pause background traffic at the same wall times and measure the baseline then, as
BBR does for its round trip. Each node compares the mean latency of its appends, fetches and disk writes
with that baseline.

## Attempts

Twelve 4-core machines, zone a down, `mixed` at 5,000 requests/s, which sends 68 MB/s from the eight
survivors. One disk fails in each other zone. One run each, with a different pair of disks from the third
row on. Latencies are GET / PUT p99 in ms.

| Version | Link, Mbit/s | Before | During repair | Repair, MB/s |
|---|---|---|---|---|
| 1. Token bucket of 1 MiB, reads of 256 KiB, floor 8 MiB/s | 200 | 41 / 74 | 86 / 244, then 266 / 631 | 16 to 56 |
| 2. Even spacing, transfers of 3 ms, floor 2 MiB/s | 200 | 17 / 47 | 30 / 71, then 52 / 260 | 44, then 17 |
| Unthrottled | 200 | 20 / 60 | 4,424 / 5,833, then 498 / 1,622 | 98 |
| 3. Compaction in paced pieces, read-ahead, faster growth at low rates | 200 | 23 / 63 | 39 / 186, then 31 / 85 | 41 |
| 4. No limit carried over from idle time | 500 | 18 / 38 | 27 / 68, then 24 / 56 | 130 |
| No repair, for a minute | 200 | 22 / 59 | 20 to 22 / 58 to 61 | 0 |

1. I had sized the transfers for 100 MB/s. At 25 MB/s, one read holds the link for 10 ms and the bucket
   for 42 ms, and the floor alone was a third of the link.
2. The first 25 s were good. Then p99 jumped while repair slowed down. The run without repair ruled out the
   machines, and the counters showed that compaction had moved 80 MB: it sent each frame of up to 4 MiB to
   four disks at once, and was throttled only at the receiver, after the link. One node also stayed at the
   floor while others had 20 to 36 MB/s, since a multiplicative increase never closes such a gap.
3. Steady, but the first second had a p99 of 152 / 322 ms. Scrub's local reads had raised the limit to
   2 GB/s before the clients started.
4. The present rule. Unthrottled, the first 15 s also served only 3,732 of the 5,000 requests a second and
   had two errors, which is why `--unthrottled-repair` is off by default.

## Why bandwidth misses the target

Repair gets 30% of the idle bandwidth, and 74% unthrottled. The share was the same at both link speeds,
and the limits, not the sources, held it there. My explanation, which I have not tested: the link is one
FIFO queue, and foreground traffic is bursty, since a batch goes to four replicas at once. Evenly spaced
background bytes keep arriving during a burst, so it drains more slowly, and the mean latency reaches
the limit at about half utilization. Separate connections do not give priority on the link.

Two things could close the gap: a pacer that foreground bytes also debit, so that background transfers
yield to each burst; or a low-priority DSCP mark on background connections, where the network honours it.

## The final runs

Twelve virtual machines of 4 cores, two data disks each, with tunnelled links that are capped in each
direction; speeds vary between such machines. Zone a is down and the other eight nodes serve
`tyto bench --workload mixed --rate 5000`. Then one data disk fails in each other zone, which leaves 4.5 to
6 GB to copy. Each row is one run, and none had a wrong answer. Latencies are p99 in ms, for GET / PUT / LIST.

| Link | Repair | Before | First step of repair | Later steps | Repair rate | Share of idle bandwidth |
|---|---|---|---|---|---|---|
| 500 Mbit/s | throttled | 18 / 38 / 15 | 27 / 68 / 24 | 24 / 56 / 22 | 130 MB/s | 30% |
| 200 Mbit/s | throttled | 23 / 63 / 19 | 39 / 186 / 36 | 31 / 85 / 29 | 41 MB/s | 31% |
| 200 Mbit/s | unthrottled | 20 / 60 / 19 | 4,424 / 5,833 / 4,358 | 498 / 1,622 / 449 | 98 MB/s | 74% |

A step is 10 s in the first row and 15 s in the others. The 200 Mbit/s rows predate the rule that
discards a limit reached without client load, which caused the high first step there.

The target is a p99 within 1.5 times its value before, with 70% of the idle bandwidth. Latency
meets it after the first step (1.3 to 1.5 times), but not in the first (1.5 to 1.8 times). **Bandwidth
misses it.**

| Fault on the same machines, under load | Result |
|---|---|
| Zone a is cut off, and two disks of zone b fail within 0.7 s (500 Mbit/s, 6,000 requests/s) | No error and no wrong answer; longest gap 0.92 s; 60,358 keys read back. Healthy 28 s after the zone returned. |
| Power loss on all twelve, twice (5,100 requests/s, mostly writes) | No acknowledged write lost of 161,131 keys read back. Serving about 2.5 s after the processes started. |

## What pacing alone can reach

`RATE=500 STEP_SECONDS=7 scripts/bench-limits.sh TYTO repair` ran on eight quiet cores, with links of 200 Mbit/s, of which 24 MB/s are idle. The switches are in `c7fca6a` and `9e42555`.
Before the disks fail, the GET p99 is 4.2 to 5.8 ms, so the target is about 7.5 ms with 17 MB/s. Cells are three runs. The rate is what a node receives in the first 7 s, which includes 0.8 MB/s for clients.

| Attempt | GET p99, ms | MB/s | What it showed |
|---|---|---|---|
| The present rule | 75, 67, 97 | 10.8, 8.4, 9.9 | The worst seconds come first: the limit starts above the link's rate, or overshoots it. |
| 5. A limit that is unused for 10 s falls back to its initial value | 41, 124, 54 | 7.3, 11.9, 6.3 | No gain. Growing by a fifth every 250 ms overshoots before enough client requests have been timed. |
| 6. That, with transfers of 12 KiB instead of 32 to 75 | 14, 40, 26 | 8.7, 9.0, 8.1 | A third of the latency at the same rate. |
| 7. 12 KiB, and two transfers in flight for each receiver | 46, 36, 40 | 8.7, 9.5, 11.7 | The window did not stop the peaks of the first seconds. |
| 8. 12 KiB, growing by 5% | 11, 5.0, 6.1 | 3.3, 2.5, 2.9 | Mostly within the latency target, at a tenth of the bandwidth. |
| No controller: a fixed 19 MB/s and no pauses | 10, 18, 14 | 9.9, 6.5, 6.1 | Even the right rate misses, with the present transfers. |
| The same with 12 KiB | 5.9, 5.5, 6.0 | 13.7, 2.7, 3.2 | **The limit reached:** in the first run, 15.3 to 15.9 MB/s from the third second on. That is 65%, at 1.3 times the GET p99 and 1.5 times the PUT p99. |

Several runs with a fixed rate copied little, here and in an earlier series of this variant (12.1, 3.3 and 3.7 MB/s). I have not found out why. Local verification is charged to the same limit as the link, and is the first suspect.

So the target is near what a FIFO link allows, given small transfers and a node that knows its link's rate. **W5 stays missed**, and none of these is the default:

- A node times a few client requests in each interval, and learns of an overshoot a second late. The signal must come from the background transfers themselves, less the time that they wait at the source.
- Transfers of 12 KiB need a read-ahead in bytes, not in windows. Five windows would cover 3 ms at 19 MB/s, which starves repair and encoding on slower disks and between distant zones. That case was not measured.

Extents that lack copies later got [a guaranteed rate](guaranteed-repair-rate.md) beside this limit.
