# Finding garbage without counting it

## Problem

Compaction must know which extents are mostly dead. The starting design keeps a garbage counter per
extent. But a PUT here never reads the record that it replaces, so nothing knows which extent lost bytes.

## Options

The costs of the first three are estimates from measured Pebble costs. Only the last was built.

| option | cost | why not |
|---|---|---|
| Read the old record on the leader, and send counter updates to the extent table | one read per write, 9 to 20 µs | Updates are lost in a failover, and orphans of failed PUTs are never counted, so a second mechanism is needed anyway. |
| Each shard scans its records and reports live bytes per extent | a scan of all metadata per round | Every extent holds keys of many shards, so the report grows with the object count. |
| The compactor reads each extent once to sample it | one more read of every byte written | The disk is what limits large writes. |
| **The writer keeps a sample, and the compactor looks those keys up** | one random number per frame; at most 48 lookups per extent and pass | |

The sample is stratified and weighted by size, so one 4 MiB frame among a thousand small ones counts as
its bytes. With 24 to 48 frames the standard error is at most about ten points. That is enough, because
the estimate only decides whether to start; the fenced check of every frame decides what is dead.

The sample is stored beside the extent's row and not in it, because repair scans the rows often and the
sample is the larger by far.

## Departures from the starting design

- No garbage counters, as above.
- The leader of an extent-table shard only chooses extents. A node with a replica does the work. A new
  cluster has two such leaders, which would otherwise read every dead byte over the network.
- An extent whose writer died has no sample, and is simply evacuated.
- Padding is not counted as garbage. It looks attractive, since a lone 4 KiB object takes 8 KiB. But its
  copy is padded too, so a small extent would be rewritten forever.
- An upload expires only if epochs agree with the wall clock. The first version used the wall clock alone,
  so a step of eight days on one leader would have aborted every upload in its shards.

## Result

Nine nodes on one busy 32-core machine, one run. Sizes are of all extent files, five copies, every 15 s.

| phase | extent files |
|---|---|
| `steady`, 5,000 objects, 4,000 requests/s for 180 s; 3.4 MB/s written | between 815 and 1,428 MB from the 30th second on, without a trend |
| then `hot-key`, 800 overwrites/s for 150 s; 3.3 MB/s written | between 1,255 and 1,853 MB, without a trend |
| then all 5,122 objects deleted | 1,509 MB; 166 MB after 25 s; 1 MB after 55 s |

The sawtooth is the 30 s for which an extent stays open. No answer was wrong and no request failed.

At a high rate, on a quiet 32-core machine with nine nodes on 24 cores: `steady` with 30,000 objects at
70,000 requests/s for 85 s, which writes about 58 MB/s. Three runs, with no error and no wrong answer:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| Extent files at 40, 50, 60, 70, 80 s, GB | 12.9, 16.2, 12.0, 12.9, 15.8 | 12.9, 13.0, 11.6, 14.9, 12.0 | 13.4, 14.7, 14.1, 14.4, 17.3 |
| Scanned from 40 to 80 s, MB/s | 72 | 54 | 67 |
| Copied, as a share of scanned | 1.7% | 2.6% | 1.9% |
| GET p99, ms | 92 | 133 | 135 |

Without compaction the files would have reached about 25 GB. So it keeps pace, but the runs are too short to
show a level, and the p99 is far above the limit. How much of that is compaction was not measured. Its work
comes in bursts, because all writers started together and close their extents together. The small data set
dies within seconds, so these runs say little about the cost of copying.

## What went wrong

A pass works from a page of rows that can be seconds old. For an extent that had been deleted meanwhile it
found no sample, took that for a dead writer, and tried to evacuate files that were gone. It did no harm,
but the simulation logged about 50 warnings per seed. A missing sample now makes the pass read the row again.

## Checks of I12

| removed | failing tests |
|---|---|
| the fence check in commits and moves | the paused gateway, the paused compactor, and two of the state machine |
| the watermark | two of the state machine |
| fencing before the liveness check | the paused gateway and the paused compactor, among others |
| skipping open extents | `TestI12SlowUploadKeepsItsExtent` |

## The cost on 120 machines

Estimates made 3,100 to 8,000 reads a second at any client rate: two leaders, 50 estimates a second, and about 30 shards for each sample. Every read had a round, which woke its shard.

| Change | Gain by itself |
|---|---|
| Up to 256 samples share their calls | 20 samples over three shards take 3 calls instead of 60 (counted in a test). With 400 shards, a full batch takes about 400 instead of 7,700 |
| The leader answers from its applied state | No round. The answer only starts an evacuation, whose check is fenced and proven |
| The samples are read concurrently | Up to 64 share a round of the extent table's shard |
| An unchanged estimate is reused, at doubling intervals up to 5 minutes | 7 estimates in an extent's first 10 minutes instead of 60, for a leader with 2,000 extents. This alone saves storage reads |
| A measurement looks up 16,384 frames at a time | A shard gets 64 frames in a call, instead of two or three |

Together, on 120 machines with 64 to 128 shards, 61 to 169 estimates a second took 41 to 131 calls. The proven reads still exceeded the LISTs by 300 to 3,000 a second; those were not attributed.

Measurements stay proven, because they also find lost moves, and a missed one would wait for a whole round. The reuse grows with the leader's extents, so a small cluster frees space as fast as before.
