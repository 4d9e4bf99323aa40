# One slow disk or node

## Problem

One slow disk or node should raise p99 by at most 2×. It had never been measured. `scripts/bench-slow.sh` does that now.
The figures below are p99 during the fault divided by p99 before it, as medians of three alternating runs. They come from
machines of 8 cores that each ran a whole cluster in memory at 3,000 requests/s. Without a fault the ratio there ranges up
to 2.1, so only large differences mean anything. [docs/performance-faults.md](../docs/performance-faults.md) has quieter runs.

| fault | GET before the changes | after | PUT before | after |
|---|---|---|---|---|
| leader's network, +5 ms | 2.5 | 0.6 | 3.0 | 0.8 |
| leader's network, +20 ms | 8.6 | 1.2 | 11 | 2.6 |
| leader's network, +100 ms | 16 | 0.8 | 20 | 0.8 |
| leader stopped for 20 ms of 30 | 8.3 | 1.5 | 8.6 | 2.2 |
| leader's journal disk, 10 ms (LIST: 7.0, then 0.5) | 2.6 | 0.9 | 2.6 | 1.1 |
| follower's network, +5 ms | 1.6 | 1.1 | 1.9 | 1.2 |
| follower's network, +20 ms | 1.2 | 1.0 | 1.7 | 1.1 |
| follower stopped for 20 ms of 30 | 1.9 | 1.3 | 1.9 | 2.0 |
| data disk, 10 ms | 1.1 | 1.5 | 1.0 | 2.0 |
| data disk, 500 ms | 0.9 | 1.1 | 0.9 | 1.0 |
| follower's journal disk, 500 ms | 1.2 | 0.6 | 1.2 | 0.8 |

Slow data disks and followers' journal disks were already handled; the 2.0 for a data disk was 0.9 on the quieter machine.
The leader was the real miss. On nine machines, a leader with +100 ms kept p99 at 1.2 to 1.5 s for as long as the fault lasted.

The four changes were measured together. The leader rows belong to the handover, since nothing else acts on them. The
changes for lease holders and reads have their own effect shown only by their tests in virtual time.

## A slow leader hands over

A leader cannot tell from its own round trips whether it is slow or everyone is. So every store pings, and followers
report what they see. The controller could have decided instead, but it may be the slow node.

1. **Three times the followers' median, plus 3 ms.** This handed over in 8 of 12 saturated runs, at the peak or at three
   times it. The round trips of nine equal, saturated nodes ranged from 9 to 136 ms at one moment.
2. **A cooldown of 10 minutes,** lifted if the old leader is still slow 2 s later. It bounds flapping, but not the first handover.
3. **A limit that rises with the followers' queueing delay** (chosen, with 2). Queueing is the round trip less its recent
   minimum, so distance does not count. No election occurred in the 20 final overload runs. Handovers still occurred with nine
   nodes and 18,000 connections on 4 cores.

A process that was stopped for two thirds of the time measured normal round trips, because it sends only while it runs.
Counting from the ping's scheduled time missed it in one run of three. With the third longest of eight scheduling delays
as a floor, GET stayed within 1.9× in 12 of 12 runs.

A wrong guess: the leader's journal disk does not matter, since a commit does not wait for it. That holds for the log.
But a LIST that misses Pebble's cache reads that disk.

## A slow gateway loses its leases

A write waits for every holder of its key, and so does its batch. Refusing only new grants would leave each existing lease
to delay one write, without a bound in time. Not renewing the session ends all of them within 800 ms. The reference is the
commit latency, because a comparison with other gateways fails when there are few, or they are at different distances.

## Appends

On nine machines, PUT p99 rose from 50 ms to between 180 and 240 in some steps, long after a follower's +100 ms began.
The hedge waited 150 ms, so it never fired. Each of nine gateways found each of two disks by three slow batches, and found
them again after the penalty.

| hedge delay | steps of 5 s with PUT p99 over 170 ms, of 8 | longest request at the onset of a 500 ms disk, one machine |
|---|---|---|
| 150 ms | 3 | 163 ms |
| 30 ms + 8 × mean, with growing penalties | 7, in a period when p99 was 120 ms without a fault | |
| 20 ms + 3 × mean (chosen) | 0 | 36 ms |

A wrong guess: under noise every disk gets marked slow, so the slow one is chosen among equals. The counter showed only
10 hedges in 140 s. A second level of slowness was built for it, and removed when no test could show an effect.

## Reads

A replica that is slower by less than the hedge delay never lost a hedge, so it was never avoided. Each disk now has a mean
latency, compared with a running median. The mean of all reads would not do: it rises with the slow disk.

## Cost

With the changes for leases, reads and appends switched off, the closed-loop rate was higher in 11 of 15 pairs when that
build ran second, and in 4 of 15 when it ran first. Together that is about 2% in its favor, with single pairs from
-42% to +53%. Two pairs on 22 cores against the previous release, which ran second, gave 112,000 and 120,000 against
126,000 and 138,000; they include unrelated changes. A cost of a few percent is possible and not established.

## What remains

- With a process that is stopped intermittently, PUT p99 includes one stall: about 40 ms instead of 20. It is not known
  whether leases or appends cause it.
- At low write rates a slow lease holder is found late, since that takes three invalidations, and again by each new leader.
- Detection takes about 1.2 s whatever the severity. With +100 ms, the longest request in that time took 1.2 s.
