# The disk as the limit

Unless stated otherwise, figures are the median and range of three alternating runs, with nine nodes on 24 of 32 vCPUs
and one virtual disk.

## Why the open-loop step collapsed

With `--sizes full`, the `70%` step after `max` had a p99 of seconds. The candidates were the virtual disk, a backlog of
fifth copies, background work and the generator. `/proc/diskstats`, read every second, separated them.

| load | device writes before, MB/s | after | the change came after |
|---|---|---|---|
| `mixed` full at `max`, then `70%` | 1,170 to 2,090 | 390 to 580 | 13 GB, still within `max` |
| `mixed` full at 9,000/s on a new cluster | about 800 (the demand) | 330 to 480, for 7 s | 15 GB |
| Writing the initial objects of `steady` | 1,160 to 1,340 | about 400 | 14 GB |
| **fio, eight direct writers, no Tyto** | 1,700 to 1,820 | 420 to 510 | 13 GB |

No fifth copy was abandoned and nothing was repaired. The disk has a fast and a slow state, and the step had been offered
70% of the fast state's rate. PUTs then hold all 512 connections, and GETs wait in the generator.

My guess was a token bucket, but overwriting the 19 GB that fio had just written ran at 1,400 to 1,970 MB/s, and a new
cluster starts fast as soon as the last one's files are deleted. So the state seems to depend on the blocks that the host
has allocated. It is not certain to occur: one of two runs of `dd` wrote 21 GB without it, and another machine stayed
near 1,000 MB/s. The host's mechanism is unknown. `scripts/bench-table.sh` therefore measures the disk itself, keeps its
ordinary rows short, and has `sustained` rows that warm up past that point.

## Write bandwidth of `mixed` full and `large`

| | requests/s | MB/s written | times five | the disk alone |
|---|---|---|---|---|
| `mixed` full, fast state | 19,654 [17,815-23,722] | 316 [281-366] | 1,580 | 1,400 to 1,940 |
| `mixed` full, slow state (one run) | 5,055 | 80 | 400 | 420 to 510 |
| `large`, fast state | 50 [48-59] | 376 [349-376] | 1,880 | 1,400 to 1,940 |
| Ceph, `mixed` full | 5,101 [4,720-5,729] | 83 [74-93] | | |
| Ceph, `large` | 49 [48-53] | 362 [349-483] | | |

The disk's figures come from other machines of the same type. Tyto uses about 90% of the bandwidth or more. **Twice Ceph
is missed on `large`, and on `mixed` full in the slow state.** Ceph writes four copies to the same disk, so twice its rate
on `large` would need 3,600 MB/s. These attempts could only change how the device is shared:

| `mixed` full at `max`, 4 s | requests/s | MB/s written | GET p99, ms | small PUT p99, ms |
|---|---|---|---|---|
| Unchanged | 23,287 [20,114-24,468] | 363 [314-395] | 30 [28-33] | 311 [303-371] |
| Writes of 512 KiB | 22,328 [21,702-23,455] | 356 [335-361] | 17 [15-19] | 467 [455-541] |
| Also one bulk append per disk | 23,393 [22,850-23,674] | 310 [293-322] | 7.6 [7.5-8.5] | 148 [145-151] |
| The same with 128 KiB | 18,809 [18,730-19,909] | 228 [213-241] | 5.1 [5.0-5.4] | 110 [89-143] |
| Reads up to 64 MiB enter the cache | 25,030 [21,635-27,125] | 389 [335-425] | 28 [25-33] | 348 [293-647] |
| Unchanged, another machine | 19,654 [17,815-23,722] | 316 [281-366] | 33 [28-38] | 340 [322-393] |
| One bulk append per disk, writes of 1 MiB | 21,983 [19,663-23,433] | 286 [249-320] | 11 [11-11] | 193 [162-206] |

- Caching large reads removes device reads, but its gain is inside the noise, and it would let large objects compete for
  the cache.
- Smaller writes alone trade the PUT tail for the GET tail.
- With one bulk append per disk and writes of 512 or 128 KiB, the slow state had 29 and 36 errors in one run each.
- The last row was the best compromise. It had no error, and on `large` it cut the GET p99 from 1,253 ms [1,098-1,901] to
  184 [173-224] at 349 MB/s [335-376]. **It is not adopted, because `TestUploadsThatQueueForSlowDisksSucceed` fails with
  it**: at 400 ms per operation, uploads get 503. Either half alone passes. I suspect that a queued append now waits
  longer than an upload may go without progress. The commit is "extent: run one bulk append per disk, in writes of 1 MiB".
- The queue without the smaller writes (`X_BULK` in `79e80a0`) ran three times on 16 cores of a busy machine. At `max` it
  lowered the GET p99 from 52 ms [44-60] to 34 [34-35], at 9,000 requests/s against 8,000. At 5,000 requests/s it changed
  nothing for GET, 15 ms [11-17] against 15 [11-25], and raised the PUT p99 from 109 ms [90-170] to 189 [159-250]. Two appends
  per disk were no better than the default. Neither raises the rate within the latency limits, so neither is adopted.

## `steady`: compaction must keep pace

Compaction shared a limit that yields to foreground latency, down to 2 MiB/s per node, and scrub alone uses about that
much. On a saturated cluster the limit stayed at that floor, so the garbage could grow without bound.

In a steady state, each byte that a client writes makes compaction scan 1.67 bytes and send 0.67 to four disks. That is
0.87 bytes for each of the five bytes stored. So while a node evacuates a closed extent, its limit is now at least 1.5
times the rate at which it stores client writes, and receivers do not throttle those bytes again. Sealed extents are left
out: they are evacuated without an estimate, usually during a repair whose effect on latency has its own target.

| `steady` at `max`, 0.4 GB live, 7 busy cores, one run each | requests/s | extent files from 140 s on | freed after 243 s |
|---|---|---|---|
| Without the floor | 11,178 | 6.1 to 8.0 GB | 2.0 GB |
| With it | 12,113 | 4.9 to 5.6 GB | 3.0 GB |

The cost is foreground latency during an evacuation; these runs were too noisy to resolve it. A repair that runs at the
same time shares the higher limit.

Ten minutes at 30,000 requests/s, with 1 GB live and 96 MiB of caches per node (`make bench ROWS=soak RUNS=1`):

| seconds | 41 | 81 | 121 | 241 | 361 | 481 | 601 |
|---|---|---|---|---|---|---|---|
| Extent files, GB | 10.6 | 14.8 | 13.0 | 14.1 | 12.5 | 12.8 | 13.8 |
| Freed, GB of one copy | 0 | 0.8 | 3.0 | 7.9 | 13.4 | 18.4 | 23.5 |
| Scrubbed, GB | 1.0 | 1.0 | 1.8 | 3.4 | 5.0 | 6.9 | 8.5 |

No fifth copy fell behind, and there was no error or wrong answer. The GET p99 was 9.0 ms. The PUT p99 was 119 ms, above
its limit, although the median second had 25 to 49 ms. The limit was far above the new floor in most samples of this
run, so the run shows that the space is flat, and not what the floor gains.

## `steady`: the rate

For four seconds, with the data in the caches and before compaction starts, `steady` serves 116,920 requests/s
[110,152-146,035], 19 times Ceph. On 16 cores of another machine it served 89,109 [88,186-101,289], and SeaweedFS without
sync 8,761 and 10,080 (two runs), a ratio of 9 to 10.

**No such ratio has been shown for a sustained run.** The ten-minute run wrote 7.0 KB to the disk for each request,
compaction included and the journal excluded, and kept about 13 GB allocated. At 450 MB/s that allows about 64,000
requests/s. With the default 500,000 objects, the disk was in its slow state: `max` served 43,671 requests/s, and an offer
of 70,000 served 60,065 with a p99 of 1.8 s (one run). Five copies of the payload are 4.1 KB of the 7.0, so removing
every other byte would raise that limit 1.7 times at most.

### Three attempts to write fewer bytes

Each variant had **two runs, at different loads**, and each cell gives run A / run B. The four clusters ran concurrently on
12 vCPUs of a busy machine, with `--cache-size 96MiB` and `--warmup 140s --duration 150s`. Few gateways took the load, to keep
the rate per gateway near that of the ten-minute run. The data turned over about every 40 s.

- Run A: `--objects 20000 --rate 6000` through two gateways. It was overloaded: it served 5,516 to 5,819 requests/s with a
  PUT p99 of 7 to 16 s, so only its byte counts are shown.
- Run B: `--objects 7500 --rate 2250` through one gateway, which every variant served.

| variant | extent writes, KB/request | of which moved by compaction | all writes, KB/request | mean extent files ÷ live bytes | PUT p99 in B, ms |
|---|---|---|---|---|---|
| Unchanged | 6.3 / 7.9 | 1.7 / 2.4 | 7.1 / 10.7 | 14.1 / 12.7 | 121 |
| Evacuate at 80% dead instead of 60% | 5.3 / 6.5 | 0.8 / 1.1 | 6.1 / 9.2 | 16.8 / 15.5 | 126 |
| Evacuate at least 60 s after the extent closes | 5.2 / 6.2 | 0.6 / 0.7 | 5.9 / 8.9 | 15.9 / 17.1 | 126 |
| At least 20 ms between batches, for less padding | 6.6 / 7.7 | 2.0 / 2.5 | 7.4 / 10.0 | 12.8 / 12.7 | 133 |

Extent writes are `tyto_extent_stored_bytes_total`, moved bytes are five times `tyto_compaction_moved_bytes_total`, and all
writes are the servers' `write_bytes` in `/proc/PID/io`, which includes the journal. The space includes all five copies. No run
had an error or a wrong answer. The window spans few compaction cycles: the bytes freed were 83% to 127% of those written,
and with the 60 s delay the space was still growing in B.

- The threshold of 80% saved 16 to 18% of the extent writes for 19 to 22% more space. It also doubles the bound on the space
  of closed extents, from 2.5 to 5 times the live bytes per copy.
- The delay saved 18 to 22% for 13 to 35% more space. It keeps that bound for older extents, but it can help only if objects
  are deleted within minutes. With 500,000 objects it should save less; that was not measured.
- The linger halved the batches in B and saved 3% of the extent writes, and the median PUT rose from 40 to 44 ms. In A the
  batches were already more than 20 ms apart on average, so its difference of 4% indicates the noise.

**None is adopted, and the recommendation is to keep the defaults.** Saving a fifth of the bytes would raise a disk-bound
rate about 1.25 times; that is computed, and no variant was run at `max`. Where write bandwidth is scarcer than space, a
configurable threshold is the change to make, because its saving should not depend on the lifetime of objects.

## `list`

In one profile, seeking past common prefixes took 30% of the servers' CPU, and all stepping of the iterator, through live
and deleted keys, 12%. Deleted keys are not the limit at this size, so nothing was changed.
