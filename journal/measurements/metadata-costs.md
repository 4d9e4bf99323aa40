# The cost of applying and listing

## Problem

Each command is applied nine times, and a LIST page of 100 keys should cost about 100 µs. Profiles of nine
local nodes under `tyto bench` showed where the metadata layer's share of the servers' CPU went:

| workload | largest cost | share |
|---|---|---|
| `ingest` | `Apply`, half of it decoding | 2.9% |
| `ingest --multipart` | `Apply`, nearly all of it in three reads per upload | 20% |
| `list` | one Pebble seek per common prefix | 31% |
| `mixed` | listings, three quarters of it in stepping over old versions of the manifests | 2.1% |

## Layout: separate tables

The starting design keeps all rows of a key together in one range. Then a listing steps over two tombstones
for each file that Arrow or Iceberg wrote, and ListMultipartUploads reads every object of the bucket. So the
journal has several tables, and a shard owns the same range in each. This was not measured.

## Changes

`go test ./internal/metadata -run '^$' -bench .` runs nine replicas in one process on memory disks. Figures
are CPU µs per operation for the whole process, from three alternating runs, with `GOMAXPROCS=6` and
`GOGC=400`. The machine had a load of 40 to 60 on 32 cores, so small differences mean nothing.

| change | benchmark | before | after | allocations |
|---|---|---|---|---|
| Keep recent one-part uploads in memory | one-part upload | 412, 414, 415 | 283, 303, 331 | 410 to 312 |
| Decode a batch's commands into one struct | PUT | 66, 70, 73 | 48, 65, 70 | 47 to 37 |
| `NextPrefix` instead of `Next` | 100 keys with 200 versions each | 3,377, 4,045, 5,406 | 141, 202, 213 | |
| The same change | 100 keys written once | 55, 92, 104 | 108, 114, 115 | |
| Reuse the seek key | 1,000 common prefixes | 3,500, 4,056, 4,248 | 3,416, 3,708, 4,000 | 2,044 to 47 |

- The second and the last change are within the noise in time. They are kept for the allocations.
- `NextPrefix` was not expected to matter, since keys here have no version suffix. But Pebble's `Next` steps
  through every overwritten value that is still in the memtable, and `NextPrefix` seeks past them. It seems
  to cost a plain page 10 to 20 µs. That is worth it: a manifest that is overwritten 5,000 times a second
  would otherwise slow every listing of its directory by milliseconds.
- The upload cache must never change a result, or replicas would diverge after a restart.
  `TestResultsDoNotDependOnTheStateInMemory` compares a replica that keeps it with one that loses it after
  every command.

## Batches in flight

A gateway limits its batches in flight to a shard, and commands that find the limit reached form the next
batch. The first limit was 4, on the guess that fewer and larger batches save CPU. At 10,000 PUT/s a limit
of 1 gave 7 to 9 commands per batch, 4 gave 3 to 4, and 32 gave 1.1; yielding the processor before sending
raised the last to 2.5. On the busy machine no difference in CPU showed. So 4 and 32 were compared on a
quiet 32-core one: nine nodes on 24 cores, `ingest` into one shard, steps of 4 s, three alternating runs.
The host took CPU away during the first.

| | limit 4 | limit 32 |
|---|---|---|
| 15,000 PUT/s: p50, ms | 26.8, 15.2, 14.7 | 14.7, 13.4, 12.4 |
| 15,000 PUT/s: p99, ms | 85, 83, 75 | 75, 75, 73 |
| 15,000 PUT/s: server CPU per PUT, µs | 702, 623, 607 | 665, 631, 585 |
| Closed loop, PUT/s | 46,458; 62,472; 62,406 | 55,189; 64,718; 62,501 |
| Closed loop: server CPU per PUT, µs | 288, 213, 205 | 244, 216, 213 |

The guess was wrong: the transport coalesces writes and the journal joins batches into entries, so batching
here saves nothing measurable, and waiting for a free slot costs 2 ms. The limit is now 32.

## Not done

- An upload that starts and completes inside one journal batch needs no upload or part row at all. Followers
  apply 64 KiB at a time, which holds far fewer uploads than are in flight under load, so few would qualify.
- A listing steps over tombstones until Pebble compacts them, and one request is not bounded in time.
