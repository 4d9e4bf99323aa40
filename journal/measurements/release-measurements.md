# The runs behind the figures of release `b35770d`

[Performance](../../docs/performance.md) and [Slow nodes and overload](../../docs/performance-faults.md) give each figure once. This entry keeps the
runs as they were recorded, with their commits, the targets of that time (T1 to T6), and the runs that gave other values.
"Current" is commit `9b2c828`. These runs were not repeated on the release itself.

## One machine

### Targets

Figures are medians; the sections below have the ranges and conditions.

| | target | `baseline` | current | peers | hardware's limit | result |
|---|---|---|---|---|---|---|
| T1 | `mixed` small: 20× the fastest peer, 110 µs of CPU per request, and 70% of the peak within the latency limits | 146,000/s, 129 µs | 180,000/s, 117 µs | SeaweedFS 17,800/s, Ceph 7,700/s | 55 µs (estimate) | **Missed**: 10× SeaweedFS without sync, 23× Ceph |
| T2 | `mixed` full and `large`: 80% of the disk's bandwidth over five copies, and 2× Ceph | 294 and 252 MB/s written | 319 and 268 MB/s | Ceph 83 and 362 MB/s | 280 to 390 MB/s | Met on `full`. On `large`, 69 to 96% of the limit, and **2× Ceph is missed** |
| T3 | `steady` small: 10× the fastest peer, with flat space | 117,000/s | 140,000/s | SeaweedFS 17,500/s | 64,000/s on the slow disk (computed) | Space is flat. **The ratio is missed**: 8× in short runs |
| T4 | `hot-key`: 105,000 requests/s from 50,000 connections, GET p99 of 20 ms | 54 ms | 14 ms | At most 12,200/s (Ceph) and 18,900/s (SeaweedFS) | | Met |
| T5 | `ingest`: 40,000 PUT/s, and a third of that in multipart uploads | 59,000 and 21,000/s | 64,000 and 29,000/s | SeaweedFS 3,600 and 1,500/s | 80,000/s at 300 µs (estimate) | Met |
| T6 | No key unavailable for more than 1.5 s after a failure | At most 0.95 s | At most 0.95 s | Ceph 28 s | 0.8 s, the lease | Met |

[Slow nodes and overload](../../docs/performance-faults.md), [Repair](../../docs/repair.md) and [Capacity](../../docs/capacity.md) have the other targets.

### Method

[`tyto bench`](../../docs/bench.md) generates the load and checks every answer. SigV4, fsync, five copies, checksums and
background work are on, and settings are the defaults unless a row states a cache size.

```sh
make bench                                   # every row; scripts/bench-table.sh --help lists them
make bench ROWS="mixed large" BASELINE=old/tyto PEERS="path/to/ceph.sh"
```

Each run starts a new cluster and writes new data. A cell is the median of three alternating runs, with the range in
brackets. No run of Tyto had an error or a wrong answer unless its table says so.

| | |
|---|---|
| Machine | A virtual machine with 32 AMD EPYC vCPUs and 125 GiB: 24 for nine nodes, 8 for the generator. Other tenants of its host cause most of the ranges. Its first use of a memory page is slow, so up to 24 GiB were touched beforehand. |
| Disk | All disks of all nodes share one virtual disk. It writes 1,400 to 1,940 MB/s at first, and usually 420 to 510 MB/s after about 13 GB of new blocks ([details](disk-limit.md)). |
| Steps | 4 s after 1 s of warm-up, unless stated. **These are rates of the disk's fast state.** |
| `max`, `70%` | Closed loop; then open loop at 70% of that run's `max`, with latency from the scheduled time. |
| Latency limits | p99 of 10 ms for GET and HEAD, and of 50 ms for PUT, DELETE and LIST, for payloads up to 256 KiB. |
| CPU | User and system time of all server processes, per answered request. |
| Current | Commit `9b2c828`. The later fixes of repair and recovery are compared with it below. |
| `baseline` | Commit `88fc85cab9b92728b2f2806fa9ae7a2aa8da399f`, the first version that runs the whole workload. |

A peer is a script that starts and stops a cluster; `scripts/bench.sh --help` gives its interface.

| peer | processes | copies | durability and consistency |
|---|---|---|---|
| Ceph 16.2.15 | 3 monitors, 9 OSDs, 3 gateways | 4 | Syncs data and metadata. This release is several major versions old. |
| SeaweedFS 4.18 | 3 masters, 9 volume servers, 3 filers, 3 gateways | 3 | Syncs only when forced with `chattr +S`. Its gateways are eventually consistent. |

### The latest server code

Commit `2ed9831` in alternation with `9b2c828`, on another machine of the same type. No run had a wrong answer, or an error
at a node that was not killed.

```sh
RUNS=1 scripts/bench-table.sh mixed sweep full steady hot-key ingest multipart leader-kill zone-kill   # three times per commit
```

| row | `9b2c828` | `2ed9831` |
|---|---|---|
| `mixed` at `max`, requests/s | 188,318 [180,753-196,722] | 178,707 [125,897-187,486] |
| Its CPU per request, µs | 111 [107-114] | 116 [111-150] |
| `mixed` at `70%`, requests/s | 131,590 [126,834-137,687] | 124,972 [88,199-131,589] |
| Its GET p99, ms | 9.3 [8.3-12.3] | 7.5 [6.5-25.7] |
| Its PUT p99, ms | 45.8 [41.7-47.9] | 44.3 [29.1-146] |
| `sweep` at `max`, requests/s | 179,175 [132,057-187,598] | 176,209 [127,723-183,447] |
| Its CPU per request, µs | 116 [107-139] | 112 [112-144] |
| Its highest step within the latency limits, requests/s | 126,040 [59,533-131,706] | 105,785 [89,262-128,329] |
| `full`, requests/s | 17,920 [15,868-23,939] | 18,644 [17,171-19,032] |
| `steady` at `max`, requests/s | 135,175 [101,697-140,282] | 130,589 [110,116-135,955] |
| `hot-key`, GET p99, ms | 7.1 [5.3-22.1] | 5.8 [5.5-6.0] |
| `ingest`, PUT/s | 48,649 [47,470-58,308] | 53,565 [52,664-61,537] |
| `multipart`, uploads/s | 28,374 [26,638-31,079] | 29,563 [29,478-30,419] |
| `leader-kill`, longest gap, ms | 923 [891-931] | 904 [897-929] |
| Its requests/s | 128,063 [107,169-139,594] | 130,223 [129,597-130,512] |
| `zone-kill`, longest gap, ms | 894 [300-923] | 396 [311-888] |
| Its requests/s | 129,644 [96,054-137,681] | 129,187 [124,107-132,879] |

The ranges overlap in every row, but the median of `2ed9831` is 5% lower on `mixed` at `max` and 16% lower on the highest `sweep` step
within the limits. The steps of `sweep` are 10 to 15% of the peak apart. The `mixed` step at `70%` was within the limits in two runs of each commit.

The vCPUs waited for the host for 213 s in total in one run of `9b2c828`, for 80 s in one of `2ed9831`, and for 2 to 27 s in the other four;
a run of all rows takes about 160 s. Those two runs have the lowest `sweep` and `steady` rates, and the second has the lowest `mixed` rate.

Commit `adcd4d5` adds two fixes to recovery and placement. It ran only `sweep` and `leader-kill`, three times in alternation, on a busy host:

| row | `9b2c828` | `adcd4d5` |
|---|---|---|
| `sweep` at `max`, requests/s | 175,848 [149,545-182,607] | 161,750 [159,268-183,884] |
| Its highest step within the latency limits, requests/s | 109,640 [105,903-119,714] | 97,438 [71,674-147,124] |
| `leader-kill`, longest gap, ms | 909 [868-943] | 917 [905-930] |
| The vCPUs' wait for the host in a run of 47 s, in s | 45 [22-55] | 54 [1-69] |

### The main job (T1)

Row `mixed`: 20,000 small objects and 2,048 connections.

| | `max`, requests/s | CPU per request, µs | GET p99 at `70%`, ms | PUT p99 at `70%`, ms | wrong answers |
|---|---|---|---|---|---|
| Current | **180,382** [172,696-185,783] | 117 [115-118] | 9.7 [9.4-15] | 51 [46-51] | 0 |
| Current with [`--huge-pages`](../../docs/deployment.md#memory) | 187,331 [186,532-194,628] | 108 [108-110] | 12 [11-17] | 42 [39-54] | 0 |
| `baseline` | 146,298 [145,258-156,007] | 129 [122-129] | 28 [25-34] | 81 [69-88] | 0 |
| Ceph | 7,713 [7,036-7,915] | 2,747 [2,702-3,044] | 6.8 [6.8-8.2] | 37 [33-39] | 0 |
| SeaweedFS with sync | 15,281 [13,030-15,986] | 1,469 [1,399-1,662] | 35 [33-62] | 299 [141-2,040] | 12,039 [10,879-12,109] |
| SeaweedFS without sync | 17,757 [17,732-17,937] | 1,285 [1,277-1,306] | 41 [33-88] | 103 [84-2,056] | 26 [22-32] |

At `max`, Tyto reads 1,291 MB/s and writes 159 MB/s. One `70%` step, of the current commit, was within the limits and free of errors.
The peers had up to 72 errors in a step.

| Variant, at `max` | requests/s | CPU per request, µs |
|---|---|---|
| `--payload sha256` | 179,129 [167,961-184,094] | 116 [115-124] |
| `--payload trailer` | 179,583 [170,893-188,506] | 116 [110-120] |
| 50,000 objects, the workload's default | 160,881 [155,321-161,768] | 131 [130-132] |

The first table uses unsigned payloads. The three payload modes differ by less than the machine's noise.

**The highest rate within the latency limits is 123,000 requests/s** [101,000-129,000] in two runs of three, and 105,000
[86,000-110,000] in all three. For `baseline` those rates are 42,000 and 21,000. That is row `sweep`, with steps of 2 s;
`scripts/bench-plot.sh` draws its output.

![p99 latency of GET and PUT against load, for the current commit and the baseline](latency.svg)

The servers' cores limit the peak, with the generator's close behind. Their cost is spread over system calls, thread wake-ups and cache misses
([profile and attempts](read-path-speed.md), [write path](write-path-speed.md)). Each request also writes
4.7 KB to the disk, so the disk's slow state would allow about 95,000 requests/s (computed).

### Large objects (T2)

| row | | requests/s | CPU per request | MB/s read | MB/s written |
|---|---|---|---|---|---|
| `full` | Current | 20,456 [19,993-24,273] | 628 µs [584-655] | 1,772 [1,709-2,052] | 319 [316-386] |
| | `baseline` | 18,660 [18,087-21,962] | 771 µs [699-782] | 1,604 [1,535-1,844] | 294 [288-344] |
| | Ceph \* | 5,101 [4,720-5,729] | 3,597 µs [3,361-3,622] | 447 [411-498] | 83 [74-93] |
| `large` | Current | 46 [42-52] | 175 ms [139-177] | 654 [522-761] | 268 [218-336] |
| | `baseline` | 48 [42-55] | 188 ms [163-198] | 627 [621-858] | 252 [218-302] |
| | Ceph \* | 49 [48-53] | 217 ms [213-271] | 668 [604-688] | 362 [349-483] |

\* On another machine of the same type, in alternation with an earlier commit that wrote 316 and 376 MB/s.

The disk limits both services on `large`, whose steps complete only about 20 writes each. In its slow state, `full` falls to about 5,000 requests/s, 1.1 times Ceph.
[The journal](disk-limit.md) has the attempts.

A 1 GiB PUT and GET raise the gateway's resident memory by 149 MiB, and another node's by at most 61 MiB (one run of
`go test ./test/cluster -v -run Gibibyte`, with 16 MiB of caches).

### Churn and cold reads (T3)

Row `steady` has 1 GB of data and 96 MiB of caches per node. Its steps end before compaction starts.

| `steady` | `max`, requests/s | CPU per request, µs | GET p99 at `70%`, ms | PUT p99 at `70%`, ms |
|---|---|---|---|---|
| Current | 139,640 [130,468-140,890] | 149 [145-156] | 17 [17-17] | 48 [48-49] |
| `baseline` | 117,252 [114,238-121,185] | 154 [154-161] | 186 [183-223] | 201 [172-243] |
| SeaweedFS without sync | 17,474 [16,658-18,936] | 1,308 [1,226-1,372] | 42 [38-45] | 104 [93-2,023] |

SeaweedFS kept its own caches and the page cache, and gave 119 to 140 wrong answers. The servers' cores limit this rate as they do
T1, and the disk limits a sustained one ([attempts](disk-limit.md#steady-the-rate)).

**Ten minutes** (row `soak`, one run): at 30,000 requests/s, the extent files peaked at 17.3 GB as compaction began, and from the
second minute stayed between 11.5 and 13.8 GB, for 1 GB of live data while clients wrote 26 GB. No fifth copy fell behind, and scrub
read 8.8 GB. The GET p99 was 8.9 ms. The PUT p99 was 118 ms, which is above its limit.

**Cold reads** (row `cold`): uniform GETs of 2 GB of small objects, with 16 MiB of caches per node. A script evicts the page
cache four times a second, and it held at most 297 MiB. The host may still cache the virtual disk.

| `cold` | requests/s | CPU per request, µs | GET p99, ms |
|---|---|---|---|
| `max` | 58,160 [55,316-58,321] | 284 [277-284] | 26 [24-26] |
| `70%` | 40,802 [38,846-40,804] | 376 [375-385] | 7.9 [6.8-9.5] |

The disk alone serves 55,000 to 60,000 random reads a second.

### One hot manifest (T4)

Row `hot-key`: 5,000 overwrites and 100,000 reads a second from 50,000 connections, for 8 s after 3 s.

| | requests/s | GET p99, ms | PUT p99, ms | CPU per request, µs |
|---|---|---|---|---|
| Current | 104,962 [104,946-105,092] | 13.8 [13.7-19.6] | 46 [43-56] | 124 [120-125] |
| `baseline` | 105,429 [105,082-105,486] | 54 [49-88] | 103 [89-696] | 125 [111-132] |

The host withheld much CPU time from these runs.

The leader receives 0.80 [0.79-0.80] validation messages per write with 500 readers, and 0.80 [0.79-0.81] with 50,000
(commit `6851625`). It sends at most one invalidation per gateway. 96% of the bodies that gateways need arrive with the record.

### Failures under load (T6)

The load is `mixed` at 70% of the peak. The gap is the longest time for which a key, probed every 100 ms, was unavailable. The
short gaps are probably runs in which the zone held no leader of the bucket, so compare the upper ends of the ranges.

| row | | requests/s | longest gap, ms | errors at other nodes |
|---|---|---|---|---|
| `leader-isolate` | Current | 101,733 [84,137-115,450] | 923 [875-932] | 0 |
| `zone-kill` | Current | 108,038 [97,223-116,406] | 303 [296-854] | 0 |
| `zone-pause` | Current | 100,120 [92,857-136,769] | 404 [328-898] | 0 |
| | `baseline` | 93,126 [73,370-107,741] | 425 [309-947] | 0 |
| | Ceph, at 2,000/s on 16 cores | | 28,210 [27,874-29,011] | 5,840 [4,951-6,575] |

Under closed-loop `ingest`, on commit `6851625`, the gap was 932 ms [895-940] for a killed leader and 914 ms [887-933] for a
paused one, with no error at other nodes.

### Peers on other loads

Requests/s at `max` with 1,024 connections, all four loads on one cluster, in alternation with an earlier commit of Tyto.
Ceph ran on 24 cores. SeaweedFS ran on 16 cores of a machine with other work, and without sync only twice.

| | `hot-key` | `steady`, 15,000 objects | `ingest` | `multipart` |
|---|---|---|---|---|
| Tyto, 24 cores | 214,155 [199,781-228,776] | 116,920 [110,152-146,035] | 48,038 [27,981-48,789] | 18,379 [13,582-19,958] |
| Ceph | 12,180 [11,009-12,232] | 6,156 [3,571-6,258] | 1,216 [1,105-1,514] | 269 [215-277] |
| Tyto, 16 cores | 157,152 [154,435-200,235] | 89,109 [88,186-101,289] | 34,862 [32,539-38,264] | 14,243 [13,775-15,565] |
| SeaweedFS with sync | 18,730 [16,607-20,799] | 8,390 [7,954-8,760] | 2,036 [1,896-2,168] | 1,364 [994-1,455] |
| SeaweedFS without sync | 18,675 and 18,932 | 8,761 and 10,080 | 3,585 and 3,590 | 1,260 and 1,746 |

## Slow nodes and overload

| Setup | Hardware |
|---|---|
| One machine | An otherwise idle AMD EPYC virtual machine with 32 vCPUs and one virtual disk. Nine nodes of commit `a1fc36a`. |
| Nine machines | Virtual machines of 4 cores, and up to three of 8 cores for the generator. The round trip is about 3 ms. Their processors differ by up to 2×, and latencies drift by as much between runs. |

### One slow disk or node

```sh
scripts/bench-slow.sh    # three runs, about 13 minutes; the script's header lists its faults and settings
```

The nodes have 24 cores. The load is 20,000 requests/s in an open loop, on 20,000 objects. Each scenario has four steps of
2.5 s: a warm-up, the reference, the onset of the fault, and the time from 3 s after it. With a slow network or CPU, the node's
own clients keep sending but are not counted. The small cache is 16 MiB a node, a twelfth of the data.

A cell is the median of three runs: p99 in ms before and during the fault, and the ratio with its range. The last column is
the highest of the three ratios in the onset step. There were no errors. Eight more scenarios without a fault had ratios
of 0.6 to 1.8.

| One machine | GET | PUT | LIST | onset |
|---|---|---|---|---|
| No fault | 2.9, 3.2: 1.1× [1.0-1.2] | 15, 15: 1.0× [0.9-1.0] | 3.0, 3.4: 1.1× [1.0-1.2] | 1.2× [1.2-1.2] |
| Data disk, 10 ms an operation; small cache | 3.7, 3.5: 1.0× [0.9-1.0] | 17, 14: 0.9× [0.8-1.0] | 3.8, 3.2: 0.9× [0.8-0.9] | 1.3× [1.0-1.7] |
| Data disk, 500 ms; small cache | 3.8, 3.0: 1.0× [0.8-1.1] | 14, 13: 1.0× [0.9-1.1] | 3.3, 3.1: 1.0× [0.9-1.3] | 1.1× [0.9-1.3] |
| Follower's journal disk, 500 ms | 3.0, 3.1: 1.0× [1.0-1.0] | 14, 15: 1.1× [1.0-1.1] | 3.3, 3.0: 0.9× [0.9-1.0] | 1.1× [1.0-1.1] |
| Leader's journal disk, 10 ms; small cache | 3.4, 3.0: 1.0× [0.8-1.0] | 14, 13: 0.9× [0.9-1.1] | 3.2, 3.6: 0.9× [0.8-1.1] | 1.0× [0.9-1.2] |
| Follower's network, +20 ms | 3.0, 3.2: 1.0× [1.0-1.1] | 14, 13: 1.0× [1.0-1.1] | 3.1, 3.4: 1.0× [1.0-1.2] | 3.1× [3.0-3.2] |
| Leader's network, +2 ms \* | 3.6, 6.5: 1.8× [2.0] | 19, 22: 1.2× [1.3] | 4.4, 6.3: 1.4× [2.0] | 1.8× [2.1] |
| Leader's network, +3 ms \* | 3.6, 3.4: 1.1× [1.4] | 15, 19: 1.3× [1.6] | 3.3, 3.9: 1.2× [1.2] | 2.1× [3.0] |
| Leader's network, +10 ms \* | 3.7, 3.3: 0.9× [0.9] | 14, 13: 0.9× [1.0] | 4.1, 4.0: 0.7× [1.0] | 5.3× [6.4] |
| Leader's network, +20 ms \* | 3.3, 3.1: 1.0× [1.6] | 15, 13: 0.9× [1.9] | 3.9, 3.1: 0.9× [1.4] | 20× [23] |
| Leader's network, +100 ms | 3.1, 2.9: 1.0× [0.9-1.1] | 14, 15: 1.0× [0.9-1.2] | 3.2, 3.4: 1.1× [1.0-1.4] | 278× [253-297] |
| Follower stopped for 20 ms of 30 | 3.3, 3.0: 0.9× [0.8-1.1] | 14, 13: 0.9× [0.7-1.0] | 3.3, 3.6: 1.1× [0.9-1.8] | 1.9× [1.8-2.2] |
| Follower stopped for 20 ms of 100; small cache | 3.4, 3.5: 1.0× [0.8-1.0] | 14, 14: 1.0× [0.8-1.1] | 3.3, 3.7: 1.1× [1.0-1.1] | 1.6× [1.2-2.1] |
| Leader stopped for 5 ms of 10 | 3.9, 3.2: 0.8× [0.8-1.2] | 15, 13: 0.9× [0.7-1.1] | 4.3, 3.2: 0.8× [0.7-1.1] | 2.4× [2.3-3.4] |
| Leader stopped for 20 ms of 30 | 3.7, 3.6: 1.0× [0.9-1.0] | 14, 14: 1.0× [1.0-1.0] | 3.9, 3.5: 0.9× [0.8-1.1] | 6.3× [6.1-6.6] |
| Leader stopped for 20 ms of 100 | 3.5, 3.4: 1.0× [0.8-1.2] | 14, 16: 1.2× [1.0-1.5] | 4.1, 4.0: 1.0× [0.6-1.2] | 5.7× [5.7-6.2] |
| Leader stopped for 100 ms of 1,000 | 3.3, 3.3: 1.0× [0.7-1.0] | 14, 14: 1.1× [0.7-1.1] | 3.5, 3.5: 1.0× [0.8-1.0] | 27× [22-30] |

\* Commit `9b2c828` on another machine, with only the worst ratio in brackets. These four had a cluster of their own. As the seventh
of 13 scenarios on one cluster, +10 ms gave 2.1× for PUT, with a p99 that was raised before the fault too
([details](../decisions/slow-nodes.md#a-node-that-stalls-intermittently)).

A leader with +2 ms is just below the limit for a handover, so its delay remains. At +100 ms, the onset includes the wait for
one of the generator's 512 connections.

On nine machines the faults are imposed outside Tyto and last longer. This is one run at 10,000 requests/s with 64 MiB of
cache, on an earlier version (shortly before `82da113`) that detects a slow leader later. A cell is the range of p99 in ms over steps of 5 s.

| Nine machines | GET | PUT | LIST |
|---|---|---|---|
| Before | 22-26 | 50-53 | 20-28 |
| Follower's network, +100 ms for 40 s | 25-35 | 63-110 | 22-35 |
| All disks of one node limited to 200 operations/s for 35 s | 23-35 | 54-78 | 21-32 |
| Leader's network, +100 ms: the first step | 541 | 569 | 545 |
| The following 20 s | 26-27 | 62-73 | 23-29 |

| Slow part | What avoids it |
|---|---|
| Data disk, or the node as a replica | Appends and reads are hedged, and later ones [use other replicas](../../docs/extents.md#writing). |
| Follower | A commit needs five of nine voters. |
| Leader | It [hands over](../../docs/journal.md#slow-leaders) after 0.6 to 1 s, or half a second after the third of rare stalls. Until then, requests to its shard are slow. That is under 1% of the requests only if the fault lasts for over a minute. |
| Gateway | Its [leases end](../../docs/consistency.md#key-leases), so writes stop waiting for it. Its own clients stay slow. |

A leader does not hand over while the other nodes are saturated too, or for stalls that are over about a second apart.
Large objects and higher rates have not been measured.

### Overload

```sh
scripts/bench-overload.sh                         # three runs, about two minutes; the nodes get half of the cores
SERVER_CORE_COUNT=24 scripts/bench-overload.sh
```

The script measures the peak in a closed loop with 2,048 connections. It then offers three times that rate to a new cluster
on 18,000 connections. Both steps last 5 s after 3 s of warm-up. The generator neither retries nor backs off. A connection
carries one request, so most of the excess waits in the generator. [S3 API](../../docs/s3-api.md) describes the admission control.

| | peak, requests/s | served at 3× | share of the peak | of its PUT rate | SlowDown | elections | balancing transfers | largest node, MiB |
|---|---|---|---|---|---|---|---|---|
| One machine, nodes on 16 cores | 138,304 | 155,693 | 113% | 118% | 9,760 | 0 | 1 | 948 |
| | 137,116 | 157,383 | 115% | 114% | 9,032 | 0 | 1 | 966 |
| | 148,798 | 172,972 | 116% | 111% | 12,864 | 0 | 1 | 971 |
| One machine, nodes on 24 cores | 195,485 | 189,207 | 97% | 96% | **0** | 0 | 0 | 1,056 |
| | 203,939 | 202,334 | 99% | 100% | **0** | 0 | 0 | 1,080 |
| | 211,008 | 189,923 | 90% | 91% | **0** | 0 | 1 | 1,059 |
| Nine machines | 110,733 | 104,545 | 94% | 84% | 48,250 | 0 | 0 | |
| | 101,250 | 98,761 | 98% | 88% | 94,761 | 0 | 0 | |
| | 90,893 | 100,947 | 111% | 92% | 99,211 | 0 | 0 | 2,077 |

None of these runs had another error. The load splits the bucket's shard, and the controller may then move one leader to an
idle node. Such a balancing transfer starts a Raft term, but no node has timed out or found itself slow.

With the nodes on 24 cores, the generator uses 7.4 to 7.7 of its 8 cores, and the nodes use under 22. They serve all that
arrives, and the script reports the missing SlowDown as a miss.

The nine machines ran the same earlier version as above, with 4,096 and 54,000 connections. Their steps of 8 s alternated
on one cluster, which filled the caches. With nine nodes on 6 cores and the generator on 2, that version kept 74 to 121% of
the peak in 14 runs, and **under 80% in five**. Admission has not changed since.

The runs of 70 s that fill the caches were made at commit `ecf3547`.

## Separate machines

### `mixed` small

```sh
tyto bench --endpoints ... --clients ... --client-index N --connections 32400 --warmup 4s \
  --rate max,max,max,max,max,max,max,445000,445000,50000
```

| Servers, clients | Connections | Offered | Requests/s | p99 in ms: GET | PUT | LIST | Round trip |
|---|---|---|---|---|---|---|---|
| 12, 6 | 3,240 | closed loop | 95,100 to 97,100 | 106 to 115 | 264 to 270 | 92 to 131 | 27 |
| | | 44,500 | 44,400 | 45 | 111 | 47 | 14 |
| | | 20,000 | 20,000 | 23 | 69 | 27 | 11 |
| 120, 45 | 32,400 | closed loop | 635,500 to 636,500 | 162 | 532 to 578 | 157 to 165 | 59 |
| | | 445,000 | 445,200 | 105 to 113 | 332 to 344 | 108 to 112 | 40 |
| | | 50,000 | 50,000 | 22 | 50 | 22 | 11 |
| 120, 45 (another run) | 16,200 | closed loop | 416,800 to 435,100 | 152 to 195 | 485 to 508 | 177 to 246 | 43 |
| | | 445,000 | 408,400, with a backlog | 2,785 | 2,916 | 2,802 | 43 |
| | | 300,000 | 300,200 | 113 | 330 | 125 | 36 |
| | | 150,000 | 150,000 | 58 | 175 | 74 | 21 |
| | | 75,000 | 75,000 | 33 | 88 | 35 | 14 |

No step had an error or a wrong answer, and every key was read back. The last column is a one-byte TCP
echo between the servers during the step, outside Tyto.

The latency limits are 10 ms for GET and 50 ms for PUT and LIST, plus three, four and two round trips.

| Round trip used | Highest step within the limits on 12 servers | On 120 servers |
|---|---|---|
| Idle, which gives 34, 82 and 66 ms | 20,000/s | 50,000/s |
| That of the same step | 20,000/s | 75,000/s. At 445,000/s, GET and LIST are within, and PUT exceeds 210 ms |

**A new bucket needs 60 to 90 s to reach the peak.** It starts in one shard, at 140,000 to 290,000
requests/s, and splits into about 50. The closed-loop rows omit those steps.

### What limits the rate

The limit is the tunnel's packet rate. A program without Tyto, which exchanges 200 B for 4 KiB between
all 120 servers, meets the same delays at the same packet rates, while no server's cores are exhausted.

| Load, mean of the servers | Packets/s | Round trip in ms: p50 | p99 | Busy cores of 4 | Of which Tyto |
|---|---|---|---|---|---|
| Exchanges, 8 in flight per server | 12,600 | 2.6 | 11 | 1.6 | |
| 24 | 21,800 | 4.5 | 18 | 2.0 | |
| 64 | 28,700 | 8.2 | 27 | 2.1 | |
| 200 | 37,300 | 19 | 44 | 2.2 | |
| Tyto, 120 servers, 445,000/s | 26,000 | 8 | 40 | 2.7 | 1.0 |
| Tyto, 120 servers, 636,000/s | 32,500 | 15 | 59 | 2.8 | 1.15 |
| Tyto, 12 servers, 96,000/s | 27,500 | 7 | 27 | 2.7 | 1.2 |

Bandwidth is not the limit: at its peak a server receives 41 MB/s and sends 72, and one machine can
receive 397 MB/s. The loss per node is Tyto's own. With more peers, fewer requests share a message and
each gateway's cache sees less traffic. A request costs a server 3.4 packets and 150 µs on 12 machines,
and 6.1 packets and 217 µs on 120.

### Other loads and faults on 120 machines

Each ran once, with no wrong answer.

| Run | Result | Keys read back |
|---|---|---|
| `hot-key`, 50,000 connections, 512 writers | 100,000 reads/s and 5,100 to 5,300 overwrites/s without an error. GET p99 115 to 138 ms, PUT 502 to 799 ms. The key's leader handles 70,000 packets/s | 46 |
| `ingest`, 16,200 connections, closed loop | 135,500 PUT/s, on about 20 shards, since each client has its own key sequence | |
| The same at 40,000 PUT/s; one shard's leader is killed | The next leader serves after 0.86 s. The slowest PUT takes 1.97 s. The only errors are the killed node's 135 connections | 4,867,022 |
| `mixed`, 16,200 connections, at its peak of 435,000/s; the 40 servers of a zone are killed | 309,000/s afterwards. The longest gap of 45 probed keys is 1.19 s, and the slowest request takes 2.2 s. The only errors are connections to the killed nodes | 4,843,616, with the zone still down |

## Separate machines with cached data

The zones have no added delay. Servers use `--cache-size 4GiB`. There are 6 clients for 12 servers, and 45 for 120.

```sh
tyto bench --endpoints ... --clients ... --client-index N --objects 50000 --connections 32400 --warmup 4s \
  --rate max,max,max,max,max,max,max,445000,445000,50000    # 270 connections for each server
```

Each row is from **one run with steps of 10 s**, and a range covers consecutive steps. The 50,000 objects of `mixed` **fit in every
gateway's cache**, which a real data lake does not. With 25,000 objects per server, 12 smaller machines
[sustained much less](measurement.md#the-first-run-on-separate-machines).

| Servers | Workload | Offered, requests/s | Served, requests/s | GET p99, ms | PUT p99, ms | LIST p99, ms | Result |
|---|---|---|---|---|---|---|---|
| 120 | `mixed` | 50,000 | **50,000** | 22 | 50 | 22 | **Within the limits** |
| 120 | `mixed` | 445,000 | 445,200 | 105 to 113 | 332 to 344 | 108 to 112 | Outside the limits |
| 120 | `mixed` | Peak | 635,500 to 636,500 | 162 | 532 to 578 | 157 to 165 | 66% of the rate per server on 12 |
| 12 | `mixed` | 20,000 | 20,000 | 23 | 69 | 27 | Within the limits |
| 12 | `mixed` | 44,500 | 44,400 | 45 | 111 | 47 | Outside the limits |
| 12 | `mixed` | Peak | 95,100 to 97,100 | 106 to 115 | 264 to 270 | 92 to 131 | |
| 120 | `hot-key` | 105,000 | 105,100 to 105,300 | 115 to 138 | 502 to 799 | | Outside the limits |
| 120 | `ingest`, 16,200 connections | Peak | 135,500 | | | | On about 20 shards |
| 120 | The same; a shard's leader is killed | 40,000 | | | | | New leader after 0.86 s; slowest request 1.97 s. Errors only at the killed node |
| 120 | `mixed`, 16,200 connections; a zone is killed | Peak | 435,000 before, 309,000 after | | | | Keys unavailable for at most 1.19 s; slowest request 2.2 s. Errors only at the killed nodes |

The tunnel's packet rate limits the peak, and neither CPU nor bandwidth does: a program without Tyto
[meets the same delays](release-measurements.md#what-limits-the-rate) at the same packet rates. The loss per server is
Tyto's own. With more peers, fewer requests share a message, and each gateway's cache sees less traffic.

**A new bucket needs 60 to 90 s to reach the peak**, because it starts in one shard and splits into about 50. The table omits those steps.
