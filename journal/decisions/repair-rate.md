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
