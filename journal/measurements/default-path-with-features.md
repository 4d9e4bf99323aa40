# The default path with versioning, lifecycle, policies and encryption

Do these features slow the main job, and where does it stand against the release 0.3 (`5292a6e`)?

The host disturbed many runs, and **no comparison below has three undisturbed pairs**.

| figure | result | target | runs behind it |
|---|---|---|---|
| Peak on buckets without a new feature, over `e64e8bd` | 1.08 on 36 nodes; 1.03 and 1.04 on nine | At least 0.97: met | One and two undisturbed pairs of three |
| Peak with 1,000 sessions, over one key | 0.97 | At least 0.95: probably met | Twelve rounds; standard error 0.025 |
| Peak with encryption, over plain | 0.94 in new clusters; 0.88 in used ones | At least 0.90: undecided | Ten disturbed pairs; twelve rounds |
| Nine nodes on a real disk within the limits, over 0.3 | 1.0 and 1.8 | R3: 2, not reached | Two pairs; only the second run of `b3cf1f3` was undisturbed |
| 36 nodes within the limits, over 0.3 | 2.8 | R1: 4, missed | Two pairs; only the first run of `b3cf1f3` was undisturbed. Over the earlier undisturbed 6,377/s of 0.3, it is 2.4 |
| GET p99 of `hot-key` | 6.0 ms on nine nodes; 15.5 ms on 36 | R4: 10 ms, met on nine and missed on 36 | One undisturbed pair of two, in steps of 6 s |

The peaks against 0.3 on 36 and 120 nodes (R2) were not repeated.

## Method

The machine and the commands are those of [the earlier comparison](default-path-against-0.3.md#method). The generator was the newer build's for both. The builds alternated, the older first.
The audit log of `tyto dev` was off (`TYTO_AUDIT_LOG=`), as it is by default in `tyto server`, except where stated. Up to 48 GB of memory were touched beforehand.
"Stolen" is the CPU time that the host withheld during the load, beside the load's duration; above one second per second, a run is disturbed. Every answer was checked, but only the searches read all keys back.
No step whose row is below had an error, and no run had a wrong answer.

## Buckets that use no new feature

Peaks of 80,000 to 83,000/s on 36 nodes, against an earlier 86,000 to 96,000, suggested a regression. **That guess was wrong**: those runs had not alternated.
`6871d60` has the features, and `e64e8bd` precedes them. `6871d60` also has faster reads and writes, so this is the net effect, and not the features' own cost.
Disks are in memory. Steps last 8 s on 36 nodes, and 5 s on nine (`--objects 100000 --connections 2048`). The columns after the rates describe the second step.

| nodes | run | build | stolen, s | first step, /s | second step, /s | CPU, µs | p99 of GET, PUT, LIST, ms | calls | socket writes | shards |
|---|---|---|---|---|---|---|---|---|---|---|
| 36 | 1 | `e64e8bd` | 150 in 29, disturbed | 53,313 | 63,900 | 305 | 78, 92, 89 | 0.94 | 1.56 | 12 |
| 36 | 1 | `6871d60` | 244 in 31, disturbed | 46,581 | 59,964 | 323 | 93, 136, 110 | 0.90 | 1.44 | 13 |
| 36 | 2 | `e64e8bd` | 147 in 28, disturbed | 56,892 | 61,963 | 302 | 85, 99, 85 | 0.94 | 1.55 | 12 |
| 36 | 2 | `6871d60` | 166 in 30, disturbed | 58,616 | 71,460 | 276 | 78, 123, 91 | 0.84 | 1.39 | 13 |
| 36 | 3 | `e64e8bd` | 1 in 26 | 76,423 | 93,348 | 237 | 53, 63, 54 | 0.95 | 1.59 | 14 |
| 36 | 3 | `6871d60` | 1 in 26 | 87,842 | 101,132 | 225 | 52, 75, 59 | 0.92 | 1.52 | 16 |
| 9 | 1 | `e64e8bd` | 194 in 17, disturbed | 53,640 | 63,173 | 227 | 75, 94, 74 | 0.39 | 0.50 | 8 |
| 9 | 1 | `6871d60` | 110 in 15, disturbed | 63,687 | 93,366 | 186 | 64, 99, 68 | 0.37 | 0.48 | 10 |
| 9 | 2 | `e64e8bd` | 7 in 15 | 127,424 | 131,404 | 159 | 36, 57, 40 | 0.45 | 0.56 | 13 |
| 9 | 2 | `6871d60` | 9 in 15 | 132,145 | 135,767 | 155 | 34, 58, 39 | 0.37 | 0.51 | 12 |
| 9 | 3 | `e64e8bd` | 1 in 15 | 148,768 | 151,673 | 146 | 30, 49, 35 | 0.41 | 0.52 | 12 |
| 9 | 3 | `6871d60` | 0 in 15 | 148,695 | 157,832 | 143 | 30, 56, 34 | 0.38 | 0.53 | 13 |

The PUT p99 at the peak is higher in the newer build in all six pairs.

## Temporary credentials and encryption

Nine nodes of `6871d60` with disks in memory and the audit log on. Each cluster had one discarded step and then six rounds, which were the six orders of plain, `--sessions 1000` and `--encrypt`.
Each step had a new bucket: `--objects 10000 --connections 2048 --rate max --duration 1500ms --warmup 500ms`. A cell is thousands of requests/s and µs of server CPU per request.

| cluster | variant | round 1 | 2 | 3 | 4 | 5 | 6 | rate over plain |
|---|---|---|---|---|---|---|---|---|
| 1, disturbed: 176 s stolen | plain | 91.4, 187 | 90.6, 204 | 132.6, 150 | 111.8, 184 | 105.4, 200 | 73.1, 225 |  |
| 1 | sessions | 99.4, 186 | 114.2, 178 | 88.6, 214 | 124.1, 150 | 95.8, 224 | 95.2, 228 | 1.03 |
| 1 | encrypted | 75.8, 235 | 78.8, 230 | 102.9, 177 | 118.3, 160 | 103.8, 197 | 69.1, 278 | 0.91 |
| 2: 2 s stolen | plain | 136.1, 152 | 137.5, 146 | 111.7, 194 | 116.0, 187 | 106.2, 208 | 104.3, 210 |  |
| 2 | sessions | 134.9, 151 | 124.3, 170 | 131.9, 153 | 106.0, 206 | 104.3, 209 | 109.1, 196 | 1.00 |
| 2 | encrypted | 132.6, 150 | 112.1, 186 | 93.3, 235 | 110.3, 190 | 83.7, 270 | 80.6, 278 | 0.85 |
| 3: 2 s stolen | plain | 154.9, 140 | 132.9, 161 | 123.7, 179 | 123.7, 179 | 120.5, 179 | 101.8, 222 |  |
| 3 | sessions | 144.8, 151 | 127.8, 171 | 126.6, 172 | 111.9, 198 | 102.6, 222 | 100.0, 224 | 0.94 |
| 3 | encrypted | 120.7, 184 | 118.0, 187 | 130.3, 163 | 125.8, 169 | 110.0, 199 | 80.1, 282 | 0.90 |

Over the twelve undisturbed rounds, the geometric mean of the ratio to plain is 0.970 for sessions (standard error 0.025) and 0.876 for encryption (0.032). For CPU per request, it is 1.03 and 1.14.

**A cluster slows as the steps go on**: plain fell from 155,000 to 102,000/s in one cluster and from 136,000 to 104,000 in the other, with no stolen time. By then it had 19 buckets and 30 GB of files, all written within 75 s.
The cause was not investigated. Candidates are more shards and so smaller batches, full caches, and Pebble's compactions. So short peaks on a new cluster overstate what a used one serves.

To remove that drift, each further step had its own cluster of `b3cf1f3`, in the order plain, encrypted, encrypted, plain and so on: `--objects 20000 --connections 2048 --rate max --duration 3s --warmup 1s`.
A cell is thousands of requests/s, µs per request, and stolen seconds.

| series | variant | pair 1 | 2 | 3 | 4 | 5 | rate and CPU over plain |
|---|---|---|---|---|---|---|---|
| 1, disturbed | plain | 88.1, 196, 38 | 82.2, 202, 44 | 92.9, 193, 31 | 101.7, 182, 23 | 106.2, 181, 13 | |
| 1, disturbed | encrypted | 83.4, 208, 32 | 79.2, 213, 37 | 97.0, 191, 25 | 104.8, 190, 10 | 93.7, 200, 26 | 0.97, 1.05 |
| 2, disturbed | plain | 112.0, 168, 22 | 114.9, 166, 22 | 112.9, 167, 26 | 142.6, 145, 10 | 127.6, 160, 11 | |
| 2, disturbed | encrypted | 103.6, 190, 18 | 101.6, 190, 20 | 109.7, 180, 17 | 137.3, 153, 4 | 107.2, 189, 14 | 0.92, 1.12 |

The ten pairs give 0.943 for the rate (standard error 0.021) and 1.08 for CPU. The encrypted steps had less stolen time (203 s against 240), which favours them. With the twelve rounds, the mean is 0.91, too near the target of 0.90 to decide it.

## Within the limits

`b3cf1f3` against 0.3, with `--rate search:N --duration 60s --settle 8s --trial-duration 3s --warmup 1s`. On the real disk, nine nodes had 100,000 objects and 2,048 connections, and N was 28,000 for 0.3 and 39,000
for `b3cf1f3`. On 36 nodes with disks in memory, N was 6,500 and 14,000.

| nodes | run | build | stolen, s | result, /s | GET p50, ms | p99 of GET, PUT, LIST, ms | CPU, µs | calls | socket writes | busiest by socket writes, CPU | last miss, /s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9 | 1 | 0.3 | 618 in 167, disturbed | 15,026 | 2.7 | 7.3, 20.2, 6.4 | 863 | 3.80 | 3.74 | 3.8, 2.3 | 18,182 |
| 9 | 1 | `b3cf1f3` | 549 in 135, disturbed | 15,036 | 2.4 | 9.9, 31.7, 9.2 | 722 | 1.97 | 3.25 | 1.7, 1.4 | 22,014 |
| 9 | 2 | 0.3 | 283 in 123, disturbed | 16,715 | 2.7 | 8.6, 25.0, 7.9 | 821 | 3.46 | 3.45 | 3.6, 2.3 | 18,386 |
| 9 | 2 | `b3cf1f3` | 47 in 116 | 30,820 | 2.2 | 7.3, 35.8, 7.3 | 490 | 1.65 | 2.63 | 1.5, 1.3 | 41,022 |
| 36 | 1 | 0.3 | 126 in 97, disturbed | 5,494 | 2.6 | 9.7, 12.0, 8.9 | 2,585 | 12.06 | 11.92 | 8.2, 3.6 | 5,976 |
| 36 | 1 | `b3cf1f3` | 46 in 94 | 15,229 | 2.2 | 9.0, 22.3, 10.2 | 820 | 2.17 | 3.86 | 6.2, 3.2 | 16,565 |
| 36 | 2 | 0.3 | 641 in 70, disturbed | None: missed at 878 | 3.4 | 52.5, 72.7, 54.3 | 9,135 | 20.53 | 21.66 | 9.6, 3.6 | 1,556 |
| 36 | 2 | `b3cf1f3` | 504 in 119, disturbed | 2,393 | 2.7 | 7.7, 19.2, 7.7 | 1,771 | 3.85 | 6.54 | 13.8, 5.9 | 2,603 |

In its second run on nine nodes, `b3cf1f3` was within the limits for 3 s at 54,600/s. After two trials at 76,440/s, it missed them at that rate and down to 41,022/s, with a PUT p99 above 100 ms.
That resembles [the disk's slow state](disk-limit.md), but the disk was not observed. The search then fell by a third in one step, so its result is coarse.

## One hot key

`--workload hot-key --rate 100000 --duration 6s --warmup 2s`, with 5,000 readers' connections. Nine nodes are on the real disk, and 36 in memory. Every step answered 103,700 to 105,300 requests/s.

| nodes | run | build | stolen in 9 s, s | GET p50, ms | p99 of GET, PUT, ms | CPU, µs | calls | busiest by socket writes, CPU |
|---|---|---|---|---|---|---|---|---|
| 9 | 1 | 0.3 | 1 | 3.9 | 10.6, 21.6 | 154 | 0.53 | 3.4, 1.7 |
| 9 | 1 | `b3cf1f3` | 1 | 3.0 | 6.0, 22.0 | 139 | 0.18 | 3.4, 1.5 |
| 36 | 1 | 0.3 | 1 | 14.3 | 34.6, 30.7 | 172 | 0.39 | 6.9, 2.3 |
| 36 | 1 | `b3cf1f3` | 0 | 7.3 | 15.5, 25.7 | 159 | 0.32 | 5.9, 2.0 |
| 9 | 2 | 0.3 | 54, disturbed | 12.9 | 41.7, 77.3 | 129 | 0.26 | 3.3, 1.5 |
| 9 | 2 | `b3cf1f3` | 41, disturbed | 6.3 | 22.9, 44.0 | 124 | 0.15 | 3.3, 1.4 |
| 36 | 2 | 0.3 | 47, disturbed | 117.2 | 202.8, 368.6 | 161 | 0.34 | 5.9, 2.2 |
| 36 | 2 | `b3cf1f3` | 41, disturbed | 16.5 | 39.4, 49.7 | 148 | 0.23 | 5.2, 1.8 |
