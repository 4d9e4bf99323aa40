# The targets for writes, large objects and repair

W3 holds. W1 and W4 hold in part. W2 and W5 are missed. No run in this entry had a wrong answer, or an error unless it says so.

| | Target | Result | Limit reached |
|---|---|---|---|
| [W1](#w1-small-puts) | Twice the peak of small PUTs on 36 nodes | **Missed:** 1.15 times release 0.3 | 52,700/s at 427 µs each, of which five copies, nine applies and MD5 are over half |
| | A node that stalls raises the PUT p99 by at most half | Holds for a node that leads no shard. **Missed** for the only shard's leader | 1.9 times in the first second, and 1.0 in the next |
| [W2](#w2-large-bytes) | 1.5 times the rate of 1 MiB PUTs, `large`, `full` and `scan` | **Missed:** 1.16, 1.10, 1.17 and 1.32 | 1.3 to 1.45, if only the passes over each byte remained |
| [W3](#w3-bytes-between-nodes) | 2.2 cross-zone bytes for each byte; 8 KiB for a range of 256 B | Holds: 2.0, and 820 B | |
| [W4](#w4-small-requests-beside-large-ones) | Small requests within the limits beside large ones | Held on disks beside GETs. **Missed** on links and on CPUs | GET p99 of 15 ms on links. 7.5 to 11 ms on CPUs, at a cost of 30 to 47% of the large rate |
| [W5](#w5-repair) | Repair takes 70% of the idle bandwidth, at 1.5 times the p99 | **Missed:** 31 to 48% at 3.2 to 4.2 times | 47 to 63% at about 1.6 times, with priority queues and no throttle |

## Method

The new runs are from an otherwise idle virtual machine with 32 EPYC vCPUs, whose memory had been touched. Disks were in memory, and each run had a new cluster. Cells list three
runs in order. `scripts/xp.sh` in `855095e` has the runs of W1 and W2, which alternated release 0.3 with `c1215da`. The same script in `29dfa44` has those of W4 and W5, with the switches of their attempts.

## W1: small PUTs

36 nodes had 24 cores, and the generator 8. The host withheld 29 and 32 CPU seconds from the first pair of runs, and at most 8 from the others.

| Closed loop, two steps of 2 s | Release 0.3 | Now |
|---|---|---|
| PUTs/s | 37,400, 39,800; 42,300, 38,500; 46,600, 43,200 | 41,100, 41,400; 47,100, 52,700; 47,700, 47,200 |
| Median CPU for each, µs | 524 | 469 |

| Attempt at the peak | Result |
|---|---|
| [Larger batches, shared commits and fewer envelopes](../decisions/small-writes.md#the-peak) | 8,500 to 10,100 PUTs/s against 7,600 to 8,600, on four cores. Kept |
| [Six disks; or the leader appends](../decisions/small-writes.md#36-nodes-and-option-b) | 25,300 and 18,500 PUTs/s against 35,000 |
| [Encrypt a batch once for four disks](../decisions/forwarded-bodies.md#the-peak-of-puts-alone-still-missed) | 827 µs against 821 |
| No copies into the caches; batches of 1 MiB and 20 ms (the same entry) | 735 and 494 µs against 821 and 443; 766 against 750 |

A new profile of nine nodes on four cores, at 376 µs, has nothing that could halve the cost. Copies are 13%, in a dozen places of at most 2.2%. AES-GCM is 7.7%, and MD5 5.3%, of which lanes could save about 4 points.

For the stalls, a process was stopped for 20 ms in every 100, at 3,000 PUTs/s to one shard. Its own clients were not measured. Cells are the PUT p99 in ms.

| | Before | First second | Next second |
|---|---|---|---|
| Another node, release 0.3 | 11, 10, 10 | 11, 18, 14 | 11, 10, 10 |
| Another node, now | 20, 20, 21 | 20, 20, 20 | 20, 20, 20 |
| The leader, release 0.3 | 11, 10, 10 | 29, 30, 30 | 10, 10, 9 |
| The leader, now | 21, 21, 21 | 39, 38, 39 | 20, 20, 20 |

**The ratios flatter the new version.** Its p99 without a fault is twice the release's at this rate, which I attribute to [the linger and the spacing of entries](../decisions/small-writes.md#messages-at-a-low-rate). It is the slower one in every cell.

A stalled leader delays a fifth of its shard's commits by up to 20 ms, and only a handover ends that.

| Attempt at the stalls | Result |
|---|---|
| [A hedge to a second extent; six disks](../decisions/small-writes.md#the-tail) | Append p99 in the model: 21 ms to 4.6, and to 3.1. Neither covers a leader |
| [Avoid a disk by the sum of its delays](../decisions/slow-nodes.md#a-node-that-stalls-intermittently) | 2.7 times to 1.0, after the onset |
| A timer that measures the leader's stalls (the same entry) | 28 times to 1.0, half a second after the third stall |
| Ping all voters when a round trip triples (the same entry) | The handover begins after 0.68 s instead of 1.0; the onset's p99 is unchanged |

## W2: large bytes

[One comparison](../decisions/bytes-per-byte.md#against-03-and-the-peers) had given 0.74 times the release's rate for PUTs of 1 MiB. **That was not a regression.** Nine new nodes, with
`--sizes 1MiB --mix 0:1:0 --objects 100 --connections 288 --duration 3s`:

| | Release 0.3 | Now | Ratio of medians |
|---|---|---|---|
| PUTs/s | 1,258; 1,347; 1,518 | 1,373; 1,599; 1,560 | 1.16 |
| CPU for each, ms | 18.2; 17.0; 15.4 | 15.6; 14.1; 14.5 | 0.85 |

That entry has the other three workloads, the limit, and [fourteen attempts](../decisions/bytes-per-byte.md#attempts). Three more tried to keep the bytes of PUTs in the CPU's cache. Cells are ms of CPU for each MB, in two runs on four cores of a busy machine. None gains beyond the noise.

| Attempt | PUTs of 16 MiB | PUTs of 1 MiB |
|---|---|---|
| None: segments of up to 4 MiB, and 48 MiB in flight | 12.6; 11.9 | 13.2; 12.1 |
| 15. Segments of 1 MiB | 12.8; 11.9 | |
| 16. That, with 4 MiB in flight (2 MiB for PUTs of 1 MiB) | 11.2; 13.9 | 12.4; 12.4 |
| 17. 12 MiB in flight (8 MiB) | 10.3; 11.7 | 13.0; 13.8 |

## W3: bytes between nodes

[The relay](../decisions/append-relay.md) gives 2.00 to 2.02 cross-zone bytes for each byte of a large PUT, and [slices](../decisions/small-ranges.md) 820 B for a range of 256 B. The device still reads 68 KB for that range,
because a checksum covers 64 KiB. Only a new frame format changes that, and it was not built.

## W4: small requests beside large ones

[The scheduler's entry](../decisions/scheduler.md) has disks, and ten attempts on links. On disks of 40 MB/s beside large GETs, the p99 was 6.1 ms for GETs and 25 ms for PUTs. On disks of 50 MB/s beside large PUTs, small PUTs had 82 ms.

For CPUs, nine nodes on 24 cores served 4,000 small requests a second beside 36 connections with objects of 16 MiB, in steps of 2.5 s. The limits are 10 ms for GETs and 50 ms for PUTs.

| Beside large GETs | Small GET p99, ms | Small PUT p99, ms | Large MB/s | Busy cores |
|---|---|---|---|---|
| The product | 43; 50; 38 | 59; 74; 53 | 7,835; 7,036; 7,445 | 22 to 23 |
| 1. Pace large bytes: 15% slower after a small GET of over 7 ms, and 15% faster each second | **7.5; 7.5; 7.5** | 17; 18; 18 | 5,248; 4,432; 5,197 | 14 to 16 |
| 2. One fetch of 1 MiB in flight for each gateway | **7.5; 9.9; 9.7** | 18; 19; 21 | 5,426; 5,228; 5,416 | 16 to 17 |

| Beside large PUTs | Small GET p99, ms | Small PUT p99, ms | Large MB/s | Busy cores |
|---|---|---|---|---|
| The product | 52; 49; 57 | 67; 60; 71 | 1,483; 1,488; 1,494 | 22 |
| 1. The same pacing, with segments of 1 MiB | 11.5; 10.2; 11.1 | 19; 20; 20 | 939; 792; 765 | 13 to 16 |
| 2. One such segment in flight for each gateway | 12.4; 12.9; 14.1 | 23; 26; 28 | 1,178; 1,154; 1,026 | 18 to 19 |

Attempt 3, a fixed 40 MB/s for each gateway, ran once on three shared cores, beside large GETs. It gave 10.2 ms at 361 MB/s, against 268 ms at 1,537 MB/s without it, 14 ms at 442 with attempt 1, and 59 ms at 1,617 with attempt 2.

Go's scheduler has no priorities, so **the limits hold only while a third of the CPUs is idle**. None of the three is in the product:

- Each gives up a fifth to a half of a lake's main traffic, and so moves away from W2.
- On three cores, attempt 1 with segments of 4 MiB slowed PUTs from 180 to 17 MB/s, and 16 of them failed.
- With attempt 2, one slow disk would hold up all downloads of a gateway, and a round trip of 10 ms would limit it to 100 MB/s. Those are inferences.

## W5: repair

[The rate of repair](../decisions/repair-rate.md) has eight attempts. These runs are `RATE=500 STEP_SECONDS=7 scripts/bench-limits.sh TYTO repair`, with five cores for each of six simultaneous clusters.
The rate is what a node receives in the first 7 s, which includes 0.8 MB/s for clients.

| Links of 200 Mbit/s, with 24 MB/s idle | GET p99 before, ms | GET p99 during repair | PUT p99 during repair (7 to 17 before) | MB/s |
|---|---|---|---|---|
| The product | 5.6; 6.4; 6.2 | 24; 20; 25 | 35; 31; 34 | 9.2; 8.3; 12.3 |
| 9. Local reads have a turn of their own in the throttle | 6.6; 6.5; 6.4 | 32; 23; 28 | 38; 29; 35 | 10.4; 9.7; 11.8 |
| 10. `PRIORITY=all` and `--unthrottled-repair` | 5.7; 11.6; 10.1 | **9.6; 8.3; 10.2** | 15; 12; 15 | 12.0; 15.2; 15.8 |

Attempt 10 is better in both respects, and needs switches that follow [the marks](../../docs/scheduling.md#links). Two of its runs had a stall before the repair, so its p99 is about 1.6 times the usual 6 ms. It receives 18 to 20 MB/s in its best seconds, and
loses the rest at the start and, in two runs, towards the end.

| Disks of 20 MB/s, with `LINK_MBIT=0` | PUT p50 / p99 before, ms | PUT p50 / p99 during repair | GET p99 during repair (5 to 6 before) | MB/s |
|---|---|---|---|---|
| The product | 5 / 29; 5 / 28; 5 / 27 | 5 / 24; 5 / 27; 5 / 30 | 5.7; 5.8; 6.2 | **1.6; 1.5; 1.3** |
| 9. Local reads have a turn of their own | 5 / 25; 5 / 27; 5 / 24 | 5 / 31; 6 / 23; 5 / 23 | 5.7; 6.8; 5.4 | 2.0; 2.1; 2.1 |
| 11. The throttle ignores local reads and the disks' latency | 14 / 37; 8 / 44; 14 / 38 | 14 / 29; 9 / 37; 9 / 21 | 7.7; 6.1; 6.2 | 7.7; 4.7; 6.6 |

**On such slow disks, repair hardly moves in its first seconds.** I infer that the throttle is at its floor of 2 MiB/s, and that seals and the scrub spend most of that on local reads, which share a turn with the bytes that the node sends.
Attempt 9 about doubles the bytes there at no cost in latency. It changes the timing of every seal and scrub, and has not been through the fault tests, so it is not in the product. It is the next step.
Attempt 11 leaves disks to their scheduler alone, and raises the median PUT by up to three times even before the disks fail.
Without any throttle, one run on four shared cores had 9.5 MB/s, and PUTs at 16 / 36 against 5 / 34 before.
