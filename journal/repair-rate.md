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
