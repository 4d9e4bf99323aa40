# Where a small PUT spends its time

## Problem

In `mixed` small, 9% of the requests are PUTs, but with a median of 25 to 28 ms they occupy about half
of a closed loop's connections. `ingest` had also shown a p99 of 75 ms at 15,000 PUT/s
([metadata costs](metadata-costs.md)).

Unless stated otherwise, each figure is one run of 5 or 6 s: nine nodes on 21 cores and one virtual disk
(ext4 without a journal, one queue), while other jobs kept the load average between 30 and 78. Nearly
equal runs differed by 10% or more, so these figures can rule out a large gain but not a small one.

## The stages

A temporary build timed every stage. Values are p50 / p99 in ms.

| Stage | `ingest`, 15,000/s | `mixed`, closed loop, 81,000/s |
|---|---|---|
| One replica: `pwrite` | 0.4 / 1.8 | 0.6 / 4.0 |
| One replica: `fdatasync` | 1.0 / 4.2 | 1.4 / 7.6 |
| One batch on four replicas | 2.4 / 7.9 | 6.4 / 18 |
| **Storing the body**, with the wait for the lane | 5.6 / 13 | 11.7 / 31 |
| One write and sync of the Raft log | 1.2 / 4.5 | 1.5 / 7.7 |
| From proposal to apply, on the leader | 5.3 / 9.9 | 9.5 / 24 |
| **Committing the record**, seen by the gateway | 5.9 / 12 | 13.7 / 33 |
| **The PUT**, seen by the client | 12.6 / 25 | 27.8 / 54 |

No stage dominates. A body waits for the rest of the previous batch and then for the slowest of four
synced appends. Its record waits up to 5 ms for an entry, and then for a majority's syncs.

**The 75 ms did not reproduce, and its cause is unknown.** Three runs of 4 to 24 s had a p99 of 25, 25 and
33 ms. Their maxima for each 100 ms show no periodic stall, and no commit above 38 ms. The slowest apply
took 19 ms and the slowest fifth copy 16 ms, so flushes, log zeroing and fifth copies cause no stall of
that size here. One `mixed` run had commits of up to 292 ms while no proposal took over 28 ms; I did not
find where they waited.

## Kept: a cheaper open

A volume opens a file for each read and append. `strace` showed eight system calls for one open through
Pebble's `vfs.Default`: `openat`, four `fcntl`, a failing `epoll_ctl`, `fstatfs` and `sync_file_range`.
`Disk.OpenFile` now takes two on Linux.

| `BenchmarkOpenReadClose`, alternating | µs |
|---|---|
| Before | 13.7, 12.3, 12.7 |
| After | 7.6, 8.2, 8.6 |

Opening was 1.9% of the servers' CPU in `mixed`, so the gain is about 1%, which a cluster run on this
machine cannot resolve. A descriptor cache would save the rest, but would no longer notice a deleted file.

## Tried and dropped

Compare each row with the default above it.

| `mixed` small | Requests/s | CPU µs per request | PUT p50 / p99, ms |
|---|---|---|---|
| Closed loop, default, `GOMAXPROCS=4` | 80,580 | 189 | 27.8 / 54 |
| `MaxBatchDelay` 1.5 ms | 76,451 | 194 | 25.9 / 53 |
| Closed loop, default, later build, `GOMAXPROCS=8` | 126,814 | 143 | 25.0 / 59 |
| `O_DSYNC` instead of `fdatasync` | 116,734 | 153 | 26.6 / 58 |
| Two lanes for small bodies | 88,522 | 184 | 28.2 / 61 |
| Closed loop, default, load average 72 | 114,244 | 151 | 26.0 / 57 |
| `FADV_RANDOM` for reads | 101,646 | 183 | 32.0 / 86 |
| The same, and `maxLinger` 12 ms | 97,793 | 179 | 33.0 / 73 |
| 70,000/s, default | 70,062 | 239 | 16.9 / 43 |
| `maxLinger` 3 ms | 70,067 | 242 | 18.8 / 47 |
| `MaxBatchDelay` 2 ms | 70,062 | 251 | 18.0 / 45 |

- A second lane doubles the syncs and shortens no wait much: storing took 12.4 ms against 13.3.
- A shorter `MaxBatchDelay` takes 0.6 to 1.4 ms off a proposal, and at 1.5 ms costs 70% more log syncs.
- The linger hardly applies under load, because a batch takes about as long. `lingerPerFrame` and
  `delayPerCommand` reach their caps at these rates, so I did not vary them.
- I suspected the device's read-ahead of 8 MiB. The mean disk read was 20 KiB, and 17 KiB without it.

I also expected that closing a file after each append would fragment it and slow its syncs. A separate
program made direct, synced appends of 40 to 116 KiB to 36 files, one every 7 ms to each, three times:

| | p50, ms | p99, ms | Device writes per append |
|---|---|---|---|
| Opened for each append | 2.2, 2.5, 2.5 | 7.8, 4.3, 4.5 | 3.4 |
| Kept open | 2.5, 2.3, 2.6 | 6.8, 3.7, 6.0 | 3.3 |
| `fallocate` 8 MiB ahead | 2.4, 2.3, 2.4 | 4.0, 5.4, 8.0 | 2.7 |

Pre-zeroed extents were not tried: they write every byte twice, and a replica's length is its file's.

## What limits latency

**The shared disk.** That program, with no Tyto code, needs 2.4 ms for an append. Tyto's replicas need 1.5
to 3.4 ms, at 4,000 to 7,000 appends and 1,600 log syncs a second on the one device. None of the shorter
waits above gave a shorter PUT for free, because each adds syncs to that device.

**Threads.** At `GOMAXPROCS=4`, a node had on average about two threads in `pwrite` or `fdatasync`, and a
commit took 4.2 ms longer at the gateway than on the leader. With 8, that fell to 2.8 ms and the closed
loop rose from 80,580 to 104,242 requests/s, while the PUT median stayed at 27.5 ms because the disk
became slower. `tyto dev` now gives each node more threads.

The next step would be to sync the body and the log at the same time. That changes I9, and was not tried.
