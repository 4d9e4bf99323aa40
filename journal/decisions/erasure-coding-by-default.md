# Erasure coding by default

[Encoding](erasure-coding.md) was optional. As a default it must not weaken the documented backup, must keep up with the writes, and must not slow the cold reads, which are most of a lake's.

## Snapshots of different instants

A restore lost an object if the disks of its replicas came from after the drop, and too many of its fragments' disks from before the write. The drop followed within seconds.

| Option | Verdict |
|---|---|
| Tell operators to stop encoding during a backup | A warning is no fix. |
| Keep one replica for good | 2.75 times the space, and that one disk's snapshot is not known to be any good. |
| **Keep the former files for a window** | Chosen. If any snapshot is from after the drop, all are from after the write. |

The report named only the drop. But a merge has the same shape, and by default every small object passes through one. So does the compaction of an encoded extent. Both now keep their source too.
The worker records the retention before it moves the records, because after a crash the next evacuation finds nothing to move and would not know.

The window ends when both its epochs and its wall time have passed: a clock can be ahead, and a forced recovery skips 64 epochs. The age for encoding counts epochs as well.

It costs five copies for 35 more minutes, which is 84 TB at 8 GB/s, or 2.4% of the 3.5 PB. A merged byte pays that twice, and its source is read a second time before its deletion.
A disk with under 5% free retains nothing, since a full cluster must free space.

The compaction of recent extents at first retained nothing, because steady overwrites would hold the disks at that 5%, and the manual only named the loss. The case `compacted` of
`TestI19SnapshotsWithinTheWindowKeepTheObject` then reproduced it: the object stayed unreadable. Its first version kept the object by chance, since among 18 disks the copy usually shares one with its source.
Recent extents are now retained too, but only while their disks have 20% free, which is above the alert's 15%. If all of the customer's 8 GB/s were compacted young, that would hold another 84 TB.
A wholly dead extent has no move to lose, and is still deleted at once. The promise test runs without a window, so that it still sees those deletions.

## The first read of an extent

A gateway caches 32,768 rows of 8 million, so nearly every cold read needs a lookup. The earlier figures had the rows cached. The lookup went to the leader, which confirms itself with its majority.
A location needs no such proof: an offset has one content, and every block is verified. Any voter in the gateway's zone now answers from its applied state, which also spreads the lookups over nine nodes.

Medians in ms, and their ratio to replicas; the middle of three runs on 16 quiet cores. The first reads look up the row for each fetch of 1 MiB, which is the worst case. Commit `c7fca6a` switches between the variants in one cluster.

| | 256 B | 64 KiB | 1 MiB | 8 MiB |
|---|---|---|---|---|
| Replicas | 2.11 | 2.07 | 3.51 | 11.5 |
| Fragments, row cached | 1.76 (0.83) | 2.08 (1.00) | 4.34 (1.24) | 11.9 (1.03) |
| First read, through the leader | 2.60 (1.24) | 2.96 (1.43) | 4.90 (1.40) | 15.6 (1.35) |
| First read, through a nearby voter | 2.19 (1.04) | 2.71 (1.31) | 4.28 (1.22) | 13.0 (1.13) |
| A zone down | 1.89 (0.90) | 2.46 (1.19) | 4.83 (1.38) | 28.8 (2.50) |
| The same, 90th percentile: a decoded range | 3.28 (1.55) | 4.20 (2.02) | 11.1 (3.15) | 52.5 (4.56) |

The replicas are timed first, so their 256 B figure includes a warm-up. Repeats differ by up to a fifth.

- **The healthy target of 1.2 is missed narrowly** at 1 MiB, and for a first read of 64 KiB. What remains of the lookup is one call, 0.4 to 0.6 ms here. Only fragment locations in the record would remove it, at a journal command for each object.
- **The degraded target of 3 holds for the median, and not for a decoded range of 1 MiB or more.** 8 MiB need 96 MiB of inputs, and 52 ms is 1.9 GB/s into one gateway: the transfer is the limit, not the arithmetic.
  Stripes of 64 KiB to 1 MiB would let a long range decode from bytes that it needs anyway, but then every healthy long range touches twelve disks. Partial sums move the same bytes to other nodes, which one machine cannot show as a gain.

## Keeping up

`mixed` at 8,000 requests/s on 36 nodes, with `--encode-after 1s`, extents of 6 s and passes of 2 s, started with a backlog of 690 MB. The host withheld 100 to 280 CPU seconds from each run, so the latencies say nothing.
Three runs encoded 320, 208 and 736 MB in about 20 s. The least disturbed one cleared the backlog; in the second it grew again. While encoding ran, a request cost 1,600 to 1,870 µs of CPU, against 1,240 to 1,530.

Under noisy latencies the throttle falls to 2 MiB/s, and an encoding is as slow as the slowest of its 21 disks. Encoding a byte charges the throttles 5.5 bytes, and a merge about three more.
So every node that takes part now keeps a floor of 2.5 times the client bytes that it stores, as compaction keeps 1.5.

Three clusters of 12 nodes (4+5) then ran side by side, each on 8 quiet cores, at 3,000 requests/s for six steps of 7 s, with the same shortened intervals and no retention (`9e42555`). Each began with a backlog of 128 MB,
which is half a minute of its writes. Cells are the three runs; the host disturbed the third. No answer was wrong and no request failed.

| | Worst GET p99 while the backlog is cleared | GET p99 in the last step | PUT p99 there | CPU per request there, µs | Final backlog, MB |
|---|---|---|---|---|---|
| No encoding | 5.4, 5.7, 7.4 | 5.2, 5.4, 5.2 | 8.6, 8.8, 8.9 | 1,063, 1,135, 1,180 | |
| Without the floor | 11.4, 9.0, 12.4 | 5.4, 5.3, 6.8 | 8.9, 9.1, 10.9 | 1,168, 1,119, 1,274 | 13, 28, 33 |
| With the floor | 9.3, 8.4, 14.4 | 5.2, 5.3, 5.9 | 8.9, 8.9, 9.9 | 1,149, 1,065, 1,232 | 33, 20, 13 |

Encoding keeps up within the limits at this load. Clearing a backlog, as after an upgrade, takes the GET p99 to the limit of 10 ms or beyond it, because the throttle watches means.
**The floor gained nothing here**, where the throttle never fell that low. It stays for the disturbed case above, which was not measured again. The customer's 67 MB/s for each node have not been run.

On 24 processes, 20,000 small objects that release 0.3 had written took 1,223 MB. Within a minute of the new build's start they took 365 MB, for 208 MB with framing. The rebuild of a failed disk's 5.53 MB moved 5.52 MB across zones.

Arithmetic found a second limit. The pass that finds due extents also estimated every encoded one, at 50 a second: three hours for a leader's 500,000, or up to 280 TB of backlog at 8 GB/s. Passes now take turns over those. Only the rule is tested at that size.

## Reviews

**The bound on decodes** (`a7fae20`). Every path releases its slot or its bytes once, nothing waits for the limiter while it holds a part of it, and background readers never touch its nil channel. One weakness is deliberate:
after two hedges whose inputs were slow, a read of a stalled disk has no hedge for up to 30 s.

**`checkGrowth`** waits for the encoding before it adds a machine, and accepts a moved fragment in place of a replica. A fragment's name has its attempt, so only a real move satisfies that.
But a fragment is `.partial` while it moves, so the power loss came after the first move, not during it. It now comes during it. Growth during an encoding is still not drawn.

## Not done

- A merge still writes five copies. Writing fragments directly needs a writer that holds a whole extent and has its own rule for acknowledgment.
- Read frequency is ignored. By the table above, a busy extent loses little until zones are far apart.
- A rebuild does not resume; it repeats at most one fragment, 21 MiB with 12+9. Codes are not widened.
