# One machine with leases

These tables were measured with `--coherence lease`, which is no longer the default, and unless they say otherwise on release 0.1 ([runs](release-measurements.md)).
[The manual](../../docs/performance.md) describes the workloads and has the current figures.

```sh
make bench                                   # every workload; scripts/bench-table.sh --help lists them
make bench ROWS="mixed large" BASELINE=old/tyto PEERS="path/to/ceph.sh"
```

Each run starts a new cluster and writes new data. A cell is the median of three alternating runs, with the lowest and highest in parentheses.

| Condition | Value |
|---|---|
| Machine | A virtual machine with 32 AMD EPYC vCPUs and 125 GiB: 24 for nine nodes, 8 for the generator. Other tenants of its host cause most of the ranges. Its first use of a memory page is slow, so up to 24 GiB were touched beforehand. |
| Disk | All nodes share one virtual disk. It writes 1,400 to 1,940 MB/s at first, and usually 420 to 510 MB/s after about 13 GB of new blocks ([details](disk-limit.md)). |
| Steps | 4 s after 1 s of warm-up, unless stated. **These are rates of the disk's fast state.** |
| CPU | User and system time of all server processes, per answered request. |

| Compared with | What it is | Durability |
|---|---|---|
| `baseline` | Tyto at commit `88fc85c`, the first version that runs the whole workload | Five copies, synced |
| Ceph 16.2.15, which is several major versions old | 3 monitors, 9 OSDs, 3 gateways | Four copies, synced |
| SeaweedFS 4.18, whose gateways are eventually consistent | 3 masters, 9 volume servers, 3 filers, 3 gateways | Three copies, synced only when forced with `chattr +S` |

A peer is a script that starts and stops a cluster; `scripts/bench.sh --help` gives its interface.

## Mixed traffic

`mixed` with 20,000 objects, which fit in the caches, and 2,048 connections. The rate within the limits is the highest **step of 2 s** that
met them in all three runs of `ROWS=sweep`; `scripts/bench-plot.sh` draws those steps.

| System | Within the limits, requests/s | Peak, requests/s | CPU per request at the peak, µs | Wrong answers |
|---|---|---|---|---|
| Tyto | **105,000** (86,000 to 110,000) | 180,400 (172,700 to 185,800) | 117 (115 to 118) | 0 |
| Tyto with [`--huge-pages`](../../docs/deployment.md#memory) | | 187,300 (186,500 to 194,600) | 108 (108 to 110) | 0 |
| Tyto with 50,000 objects | | 160,900 (155,300 to 161,800) | 131 (130 to 132) | 0 |
| `baseline` | 21,000 | 146,300 (145,300 to 156,000) | 129 (122 to 129) | 0 |
| Ceph | | 7,700 (7,000 to 7,900) | 2,747 (2,702 to 3,044) | 0 |
| SeaweedFS with sync | | 15,300 (13,000 to 16,000) | 1,469 (1,399 to 1,662) | 12,039 (10,879 to 12,109) |
| SeaweedFS without sync | | 17,800 (17,700 to 17,900) | 1,285 (1,277 to 1,306) | 26 (22 to 32) |

An empty cell was not measured. Ceph and SeaweedFS had up to 72 errors in a step. Payloads are unsigned; signed ones and checksum
trailers change the rate by less than the machine's noise.

The servers' cores limit the peak, through system calls, thread wake-ups and cache misses
([reads](read-path-speed.md), [writes](write-path-speed.md)). The disk limits a long run: each request writes 4.7 KB,
so its slow state allows about 95,000 requests/s (computed).

## One hot manifest

`hot-key` for 8 s after 3 s of warm-up, on a host that withheld much CPU time.

| System | Requests/s | GET p99, ms | PUT p99, ms | CPU per request, µs |
|---|---|---|---|---|
| Tyto | 105,000 (104,900 to 105,100) | 13.8 (13.7 to 19.6) | 46 (43 to 56) | 124 (120 to 125) |
| `baseline` | 105,400 (105,100 to 105,500) | 54 (49 to 88) | 103 (89 to 696) | 125 (111 to 132) |

The leader receives as many validations with 500 readers as with 50,000, and sends at most one invalidation per gateway.

## Large objects

| Workload | System | Peak, requests/s | Read, MB/s | Written, MB/s |
|---|---|---|---|---|
| `full` | Tyto | 20,500 (20,000 to 24,300) | 1,772 (1,709 to 2,052) | 319 (316 to 386) |
| `full` | `baseline` | 18,700 (18,100 to 22,000) | 1,604 (1,535 to 1,844) | 294 (288 to 344) |
| `full` | Ceph | 5,100 (4,700 to 5,700) | 447 (411 to 498) | 83 (74 to 93) |
| `large` | Tyto | 46 (42 to 52) | 654 (522 to 761) | 268 (218 to 336) |
| `large` | `baseline` | 48 (42 to 55) | 627 (621 to 858) | 252 (218 to 302) |
| `large` | Ceph | 49 (48 to 53) | 668 (604 to 688) | 362 (349 to 483) |

Ceph ran on another machine of the same type. The disk limits both systems on `large`, whose steps complete only about 20 writes each.
In the disk's slow state, `full` falls to about 5,000 requests/s.

A 1 GiB PUT and GET raise the gateway's resident memory by 149 MiB, and another node's by at most 61 MiB (one run of
`go test ./test/cluster -v -run Gibibyte`, with 16 MiB of caches).

## Writes, deletes and cold reads

| Workload | System | Peak, requests/s | CPU per request, µs |
|---|---|---|---|
| `ingest` | Tyto | 63,800 (48,400 to 72,900) | 224 (215 to 265) |
| `ingest` | `baseline` | 59,400 (45,600 to 62,300) | 235 (233 to 269) |
| `multipart` | Tyto | 29,000 (28,100 to 30,000) | 613 (599 to 625) |
| `multipart` | `baseline` | 21,200 (16,300 to 21,900) | 734 (714 to 867) |
| `steady` | Tyto | 139,600 (130,500 to 140,900) | 149 (145 to 156) |
| `steady` | `baseline` | 117,300 (114,200 to 121,200) | 154 (154 to 161) |
| `steady` | SeaweedFS without sync | 17,500 (16,700 to 18,900) | 1,308 (1,226 to 1,372) |
| `cold` | Tyto | 58,200 (55,300 to 58,300) | 284 (277 to 284) |

- `ingest` and `multipart` use 3,000 connections. An upload counts as one request.
- `steady` has 1 GB of data and 96 MiB of caches per node, and ends before compaction starts. SeaweedFS kept its own caches, and gave 119 to 140 wrong answers.
- `cold` has 2 GB of data and 16 MiB of caches per node, and evicts the page cache four times a second. The disk alone serves
  55,000 to 60,000 random reads a second, which its host may cache.

## Ten minutes with compaction

`steady` at 30,000 requests/s, in one run of `make bench ROWS=soak RUNS=1`. Clients wrote 26 GB, of which 1 GB was live at any time.

| GET p99 | PUT p99 | Extent files as compaction began | Extent files from the second minute |
|---|---|---|---|
| 8.9 ms | 118 ms, **above the limit** | 17.3 GB | 11.5 to 13.8 GB |

## Failover

The load is `mixed` at 70% of the peak. The gap is the longest time for which a key, probed every 100 ms, was unavailable.
A short gap probably means that the zone held no leader of the bucket, so compare the highest values.

| Fault | `ROWS` | System | Gap, ms | Errors at other nodes |
|---|---|---|---|---|
| A leader is cut off | `leader-isolate` | Tyto | 923 (875 to 932) | 0 |
| A zone is killed | `zone-kill` | Tyto | 303 (296 to 854) | 0 |
| A zone is paused | `zone-pause` | Tyto | 404 (328 to 898) | 0 |
| A zone is paused | `zone-pause` | `baseline` | 425 (309 to 947) | 0 |
| A zone is paused | `zone-pause` | Ceph, at 2,000 requests/s on 16 cores | 28,210 (27,874 to 29,011) | 5,840 (4,951 to 6,575) |

## Coherence modes

On release 0.3, `quorum` has a peak about 20% below that of `lease`, and adds a round trip between zones to each read.
These are medians and ranges of three runs on one machine with 32 cores: nine nodes of `tyto dev` with **disks in memory**, and
`tyto bench --duration 8s --objects 50000 --rate max,20000` or `--workload hot-key --rate max`. The modes alternated, on release 0.3.

| Mode | `mixed` peak, requests/s | GET p50 at 20,000/s, ms | `hot-key` peak, requests/s | Its GET p99, ms |
|---|---|---|---|---|
| `quorum` | 97,800 (96,300 to 100,800) | 2.2 (2.1 to 2.3) | 221,200 (216,700 to 226,800) | 80 (77 to 84) |
| `lease` | 121,900 (121,300 to 125,300) | | | |

This table gives the cost of the clock probes of `lease`, on release 0.2: nine nodes with **disks in memory**, 225,000 objects, 2,048 connections and steps of 4 to 5 s, from `scripts/bench-compare.py`.

| Flags | `mixed` peak, requests/s | CPU per request at the peak, µs | GET p99 at 50,000/s, ms | `hot-key` GET p99 with 5,000 connections, ms |
|---|---|---|---|---|
| `--coherence lease` | 143,300 (119,200 to 155,000) | 150 (141 to 167) | 8.4 (7.6 to 12.9) | 11.5 (10.2 to 24.2) |
| With `--trust-clocks` | 163,000 (138,500 to 172,500) | 138 (130 to 151) | 10.2 (5.8 to 10.6) | 9.5 (9.3 to 23.4) |

## Latency of each operation

One request at a time through the AWS SDK for Go, whose encoding and decoding are included. Each run averages four
requests, and the first opens a connection (`go test ./test/cluster -run '^$' -bench Operations -benchtime 4x`).

| Operation | Small and large input | Small, ms | Large, ms |
|---|---|---|---|
| PutObject | 4 KiB, 64 MiB | 4.0 (3.8 to 8.9) | 184 (182 to 246) |
| One-part upload, three requests | 4 KiB, 64 MiB | 7.7 (6.9 to 8.7) | 149 (145 to 150) |
| GetObject | 4 KiB, 64 MiB | 1.3 (1.1 to 1.3) | 83 (82 to 101) |
| GetObject of 8 MiB parts | 1, 8 parts | 11 (11 to 12) | 81 (80 to 84) |
| GetObject of the last KiB | 4 KiB, 64 MiB | 1.1 (1.1 to 1.2) | 1.3 (1.2 to 2.9) |
| HeadObject | 4 KiB, 64 MiB | 1.0 (0.9 to 1.2) | 1.3 (1.2 to 1.3) |
| GetObjectAttributes | 4 KiB, 64 MiB | 1.1 (0.8 to 1.3) | 1.1 (1.0 to 1.2) |
| CopyObject | 4 KiB, 64 MiB | 3.7 (3.1 to 3.8) | 165 (147 to 193) |
| CopyObject onto itself | 4 KiB, 64 MiB | 2.2 (2.1 to 2.7) | 2.5 (2.5 to 2.5) |
| UploadPartCopy | 4 KiB, 64 MiB | 5.9 (5.7 to 6.1) | 150 (149 to 155) |
| PutObjectTagging | 1, 10 tags | 2.1 (1.9 to 2.2) | 2.2 (1.9 to 2.3) |
| DeleteObjects | 1, 1,000 keys | 2.1 (1.7 to 2.3) | 11 (10 to 18) |
| ListObjectsV2 | 1, 1,000 keys | 1.2 (1.2 to 1.3) | 14 (11 to 21) |
| ListParts | 1, 1,000 parts | 1.0 (0.8 to 1.6) | 12 (9 to 21) |
| ListMultipartUploads | 1, 1,000 uploads | 1.6 (1.3 to 1.7) | 21 (18 to 23) |
| CompleteMultipartUpload | 1, 10 parts | 4.5 (4.1 to 5.5) | 2.9 (2.7 to 3.1) |
| AbortMultipartUpload | 1, 1,000 parts | 3.7 (1.9 to 4.6) | 5.9 (5.4 to 6.5) |
| HeadBucket | | 1.0 (0.9 to 1.0) | |
| DeleteBucket and CreateBucket | | 7.7 (7.0 to 7.8) | |
