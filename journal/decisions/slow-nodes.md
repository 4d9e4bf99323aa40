# One slow disk or node

## Problem

One slow disk or node should raise p99 by at most 2×. It had never been measured. `scripts/bench-slow.sh` does that now.
The figures below are p99 during the fault divided by p99 before it, as medians of three alternating runs. They come from
machines of 8 cores that each ran a whole cluster in memory at 3,000 requests/s. Without a fault the ratio there ranges up
to 2.1, so only large differences mean anything. [docs/performance-faults.md](../../docs/performance-faults.md) has quieter runs.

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

Later, on a quiet machine, the release before those changes and the one after both peaked at 205,000 to 213,000 requests/s.

## A node that stalls intermittently

With a node stopped for 20 ms of every 30, PUT p99 stayed at twice its value. A temporary build logged every stage of every
PUT. Three seconds into the fault, p99 of the append had gone from 16 to 33 ms. The commit (15 ms) and the wait for lease
holders (under 1 ms) had not changed, so the guesses about leases and voters were wrong.

Two gateways of eight appended to the stalled node throughout. Their batches took 26, 5, 4, 27, 5, 3 ms: a lane has one batch
in flight, so a whole stall is one late response, and each timely one halved the lag score. The test had used two late
responses in three. Each disk now also has a sum of the time that appends waited for it. Rules were compared by replaying the
logged batches, and counting how often a disk would have been marked:

| rule | 20 ms of 30 | 20 ms of 200 | no fault, 67,566 batches | saturated, 6,521 batches |
|---|---|---|---|---|
| lag score only | 0 | 0 | 1 | 4 |
| 40 ms, less 1/16 of the appends' time | 80 | 9 | 1 | 9 |
| less 1/32 (chosen) | 80 | 18 | 2 | 12 |
| less 1/32, without credit for the other disks' delays | 80 | 22 | 2 | 20 |
| less 1/64 | 81 | 23 | 2 | 18 |

A leader that stalls for a small part of the time was missed too: one ping in each tick rarely meets a stall. A 5 ms timer
now measures stalls while the log is being written. The third longest of 3 s was within about twice the median on all healthy
nodes, from 1 ms when idle to 15 ms at the peak.

The ratios are from 32 quiet cores. Those before a change are single runs or pairs.

| change | gain | cost |
|---|---|---|
| Summed wait for a replica | PUT with a leader stopped for 20 ms of 30: 2.7×, then 1.0×. With a follower: 37 ms, then 13. | Four map reads in each batch, and about one more change of extent a second in a saturated cluster. |
| Stall timer | GET with a leader stopped for 100 ms of 1,000: 28×, then 1.0×. | 200 wake-ups a second on a node with writes. Confirming a handover takes 3.5 s instead of 2, so that old stalls have expired. |
| Ping all voters when a round trip triples | The handover at +20 ms began after 0.68 s instead of 1.0 (one trace each). The onset's p99 is unchanged. | At most eight pings in a tick instead of one. |
| A margin of 1.5 ms for round trips, instead of 3 | GET at +3 ms: 2.1 and 2.2×, then 0.8 to 1.0×. A margin of 2 ms did as well. Neither hands over at +2 ms (1.9×). | A zone that is that much further away leads no shard. |
| A leader that is healthy for 10 s ends the cooldown | A brief fault no longer disables handovers for 10 minutes. Shown only in virtual time. | Slowness that recurs can cause a handover every 10 s. |
| The limit rises with the followers' stalls | See below. | On a machine whose nodes all stall for over 5 ms, a mildly slow leader stays. |

Together they cost no measurable throughput. In six alternating pairs the peak was 184,000 to 213,000 requests/s with them
(median 199,000), and 170,000 to 205,000 without (194,000).

**The first version broke the overload target.** Four of four overload runs on 11 cores had an election, and the two that
were examined were handovers. At the start of an overload, the leader's fresh round trip was ahead of the followers' queueing
delay. At its end, the queueing delay fell while old sync samples still counted. A replay of ten overloads gave four handovers,
and none once the followers' stalls raised the limit. Holding the queueing delay for 3.5 s also gave none, but does not
cover the start. The 16 overload runs since then had no handover.

Fewer than five slow ticks for severe slowness was not built. The start of an overload looks the same for the first two or
three, and no feasible delay keeps a slow leader out of p99 over 2.5 s.

The script's reference step used to follow the initial writes directly, and the ratio without a fault was 0.8. With a warm-up
step before it, it is 1.0 to 1.1.

## What remains

- In two of three full runs, the scenarios with +3 and +10 ms had a raised PUT p99, before the fault as well. The guess was the
  virtual disk, which slows down after about 13 GB. Eight scenarios without a fault on another machine did not reproduce it,
  nor did +10 ms alone. In those full runs, +10 ms gave 2.1× [0.9-4.4] for PUT, and +2 ms 1.9× [1.8-2.1] for GET. A scenario writes
  about 2 GB, so the sixth and seventh are where a cluster passes 13 GB. The script now starts a new cluster for every four. With +2, +3, +10
  and +20 ms in that order on one, no median reference was raised and +10 ms gave 0.9×, so it is no after-effect of the earlier faults. The disk
  remains the likely cause; its rate was not recorded.
- At low write rates a slow lease holder is found late, since that takes three invalidations, and again by each new leader.
- The onset of a slow leader raises p99 by its delay, for 0.6 s or more.

## Two faults that a review found by reading

Both were then reproduced in virtual time. Their effect on p99 was not measured.

**One outlier marked a recovered disk again.** Its summed wait stayed at the limit through the penalty, and fell by only 1/32 of
each later append's time. Resetting the sum when the disk is marked would make a disk that is still slow delay three appends after
each penalty instead of one, and could let its probation end between them. So the sum is reset when the probation of 32 timely
responses ends. Test: `TestOneOutlierMarksARecoveredDiskOnlyBeforeItsRequiredSuccesses`.

**Bursts that slow any leader caused one handover each,** because the pause between them counted as health: six in six bursts,
25 s apart. Counting only ticks with writes would not help under a light background load. The healthy time that ends the
cooldown now doubles with each handover of a series, which gives three in six. The cost is that a third unconfirmed fault within
20 minutes can wait 40 s or more. Test: `TestBurstsThatSlowEveryLeaderCauseFewerAndFewerHandovers`.

## After zone silence

Both scripts ran again on `7ceee85`, on a host whose reference GET p99 drifted between 2.4 and 14 ms. No run had an error other than SlowDown, or a wrong answer.

- Overload, three runs: 112 to 134% of the peak, no election, at most 889 MiB. The peak was only 93,000 to 100,000 requests/s, against 137,000 to 149,000
  on a quiet host. No older commit alternated with it, so the host is the likely cause, but not a proven one.
- Slow nodes, one run of all scenarios: two exceeded 2×. A leader with +2 ms gave 2.1× for GET, and one stopped for 5 ms of 10 gave 2.8×.
- Those two, three times in alternation with `e56e85f`: the highest median ratios were 1.4× and 1.1×, against 1.4× and 1.3×, and no run exceeded 1.9×.
  The onset of the stopped leader was worse, at 4.5× (worst 5.8×) against 2.3× (2.4×). That is not explained.

## Reads beside nodes with stolen CPU

On 120 machines, extent reads were a third of the time of the slowest 1% of GETs at 120,000 requests/s, and under 1% of them were hedged. A tenth of the machines are slow for minutes, mostly by less than the
factor of three. A gateway reads each disk of its zone nine times a second, so ten probes a second took nothing off a disk that it avoided.

The limit is now twice the median plus 1 ms, a probe needs five avoided reads, and the first hedge follows the 90th percentile. GETs that fetch are a third of all, so the 95th would barely reach the p99 of GETs.
Cells are 4,000 reads in virtual time with log-normal latencies (σ = 0.7), before and after, in one run each. The changes were measured together.

| Median; one node is slower by | p99, ms | Reads for each fetch | Reads at that node for each fetch |
|---|---|---|---|
| 2.5 ms; 1 | 13.5, 10.2 | 1.01, 1.07 | 0.17, 0.17 |
| 2.5 ms; 2.5 | 18.6, 10.9 | 1.02, 1.10 | 0.13, 0.05 |
| 2.5 ms; 5 | 14.3, 10.9 | 1.11, 1.10 | 0.11, 0.04 |
| 20 ms; 1 | 104, 78 | 1.01, 1.11 | 0.17, 0.17 |
| 20 ms; 2.5 | 144, 81 | 1.09, 1.13 | 0.20, 0.04 |
| 20 ms; 5 | 115, 82 | 1.19, 1.12 | 0.18, 0.03 |

The first version failed the test of a mildly slow replica. Three early hedges marked that disk before its mean had passed the limit, a marked disk got no probe, and so each end of the penalty delayed a read. Marked disks are now probed too.
Reads, encodings and new fragments also avoid a node for which the controller [forecasts](stolen-cpu.md) 35% of stolen CPU; the table lacks that. None of this helps a gateway that is itself slow.

On 120 machines, 5 to 10% of the fetches were then hedged. Extent reads took 7 of the slowest GETs' 53 ms at 120,000/s (before: 42 of 126), and 24 of 188 ms at 445,000/s (66 of 370).
Those are single runs on different machines, and the builds differ in much else.
