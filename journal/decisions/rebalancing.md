# Moving existing extents to emptier disks

## Problem

Only new extents followed the free space. A cluster that grew because it was full kept its old disks full, and
its new disks took all writes and served none of the old reads.

## Who decides

| Option | Verdict |
|---|---|
| The controller plans from a scan of the extent table | 2 PB is 7.5 million rows, on the node that already takes every heartbeat. Not built. |
| Each leader of the table acts on the free space in the map | The figures are up to 30 s and a sixteenth old, and 125 leaders would all correct the same error, and overshoot. The disks of `tyto dev` share one file system, so they would always look level. Not built. |
| **Each leader levels the bytes of its own shard** | Extent IDs are hashed, so a shard is a random sample. Its scan gives exact totals, and no other leader changes them. |

The choice has two costs. The table does not show other files on a disk, so the map's free space has a veto.
And a shard corrects its own sampling noise, although that would partly cancel between shards. The table shows
that cost: the share of replicas that move after purely random placement, from `BenchmarkRebalancing`, one run
each, with extents of equal size.

| Nodes × disks | Replicas per disk and shard | Tolerance 1.05 | **1.1** | 1.2 |
|---|---|---|---|---|
| 9 × 2 | 10 | 10% | 8.3% | 8.9% |
| 9 × 2 | 100 | 1.8% | 1.4% | 0.4% |
| 120 × 12 | 100 | 3.2% | 2.2% | 1.1% |
| 120 × 12 | 1,000 | 0.5% | 0.1% | 0% |
| 999 × 12 | 250 | | 1.0% | |

With 1.2, the fullest disk would fill while the emptiest is at 83%. Adding 12 nodes to 120 moved 8.3% of the
replicas, where exact leveling needs 9.1%; adding 30 to 999 moved 3.0%, against 2.9%. Accounting and planning
took about 1 µs a row at 120 and 999 nodes, against the 5 µs that the scan budgets for a row.

Small clusters pay most, and their extents are young and of very different sizes: in one seed of the simulation,
without a minimum age, 16 MB of 61 MB of replicas moved. The minimum age of five minutes spares extents that
compaction would soon delete. It was not tuned.

## Why it ends

A move must leave its source at least as full as its destination, so it lowers the sum of stored bytes times
utilization. The tolerance alone would let one large extent move back and forth. A move in progress counts as
finished, and none starts during a scan, which could miss it.

## No new state

I first meant to add a field for the leaving disk to the row. Repair already drops the last listed disk of an
extent with six copies, so a move is one update that lists the destination and then the source. Restoring,
dropping, resuming after a failover and giving up on a failed destination are repair's existing steps, which a
leader of the first release also runs.

## What failed

- **The estimate was 40% of the truth** when nine nodes became 18, because a plan moves one replica of each extent.
  It is now at least the destinations' shortfall from the mean.
- **"The moves may run in any order" was false.** The property test found an early move that overshoots after later
  ones. What holds is that any subset of a plan is an improvement.
- **Readers never learned of one moved replica.** They asked the table only after two misses, so each read kept
  paying for the first. A miss now queues a lookup in the background. I found this by reading, and also that scrub
  and the length check would report a replica as damaged if it moved under them.

## Effect on clients

[The manual](../../docs/repair.md#rebalancing) has the runs. The PUT p99 doubled, from 14 to 31 ms, and one first step
reached 217 ms. The throttle bounds the mean and not the tail, and all 24 data disks shared one device. A stricter
limit for moves than for repairs was not tried.
