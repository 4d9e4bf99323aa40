# The default path against 0.3

`9ef8143` against the release 0.3 (`5292a6e`), with default settings apart from the cache size. **Every measured target is missed.**

| figure | 0.3, requests/s | `9ef8143`, requests/s | ratio | target | runs behind it |
|---|---|---|---|---|---|
| 36 nodes, within the limits | 6,377 | 12,727 | 2.0 | R1: 4 | **One pair.** The other two were disturbed. |
| 36 nodes, peak | 56,200 and 65,400 | 86,300 and 95,900 | 1.5 | R2: 2 | Two pairs. The third was disturbed. |
| 120 nodes, peak | 24,100 (21,900 to 25,900) | 42,900 (41,400 to 42,900) | 1.8 | R2: 2.5 | Three pairs: median and range. |
| 36 nodes, peak of PUTs alone | 43,400 (42,100 to 44,500) | 47,600 and 49,800 | 1.1 | W1: 2 | Three runs of 0.3, two of `9ef8143`. |

On 120 nodes, the busiest node fell from 11.1 to 3.1 times the mean by socket writes, and from 4.2 to 1.9 by CPU. The target is 2.
No step had an error, and no run a wrong answer. Nine nodes on a real disk (R3) and the stalling node of W1 were not measured.

## Method

One AMD EPYC virtual machine with 32 cores and no other program, on a shared host. Servers had cores 0-23 and **disks in memory**; the generator had cores 24-31
and was `tyto bench` of `9ef8143` for both builds. The builds alternated, 0.3 first. Each load had a new cluster and 200,000 new objects.

```sh
taskset -c 0-23 tyto dev --dir /dev/shm/cluster --nodes 36 -- --cache-size 256MiB
taskset -c 24-31 tyto bench --cluster /dev/shm/cluster/cluster.json --json --objects 200000 --connections 2304 FLAGS
```

| load | `FLAGS` |
|---|---|
| Peak | `--rate max,max --duration 8s --warmup 1s`. The second step counts, since shards split during the first. |
| Peak on 120 nodes | The same, with `--cache-size 128MiB` and `--connections 2400`. |
| Within the limits | `--rate search:N --duration 60s --settle 10s --trial-duration 4s`, from 8,300 for 0.3 and 14,000 for `9ef8143`. The p99 limits are 10 ms for GET, and 50 ms for PUT and LIST. |
| PUTs alone | `--mix 0:1:0 --rate max --duration 8s --warmup 1s` |

"Stolen" is the CPU time that the host withheld during the whole load, from `/proc/stat`, beside the load's duration. A run with hundreds of stolen seconds is disturbed.
CPU, calls and socket writes are per request.

Limits of these figures:

- Shards still changed during the second step of most peaks, so these are peaks of a new bucket. `9ef8143` on 36 nodes had settled in runs 2 and 3, and 0.3 on 120 nodes in run 2.
- A timeout ended the final read-back early in the first peak of 0.3 on 36 nodes (at 55% of the keys) and in every run of PUTs alone (at 56 to 86%).
- Earlier measurements of 0.3 on 36 nodes gave a peak of 72,500/s, and 8,300/s within the limits in steps of at most 15 s. Against those, the ratios would be 1.3 and 1.5, but those runs did not alternate with these.

## 36 nodes: within the limits

| run | build | stolen, s | result | GET p50, ms | p99 of GET, PUT, LIST, ms | CPU, µs | calls | socket writes | busiest by socket writes, CPU |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.3 | 1,442 in 163, disturbed | None: missed at 1,121/s | 9.7 | 32.0, 27.5, 33.3 | 7,488 | 14.44 | 13.89 | 12.0, 4.2 |
| 1 | `9ef8143` | 1,110 in 78, disturbed | None: missed at 1,859/s | 4.0 | 20.6, 21.1, 22.4 | 3,560 | 5.35 | 8.77 | 11.4, 4.2 |
| 2 | 0.3 | 118 in 109, disturbed | 3,893/s | 2.0 | 6.5, 8.3, 6.4 | 3,224 | 15.30 | 15.55 | 8.3, 3.8 |
| 2 | `9ef8143` | 1,466 in 84, disturbed | None: missed at 1,859/s | 15.9 | 45.1, 45.8, 32.4 | 3,802 | 4.78 | 7.22 | 9.0, 3.0 |
| 3 | 0.3 | 31 in 163 | **6,377/s** | 2.4 | 9.4, 11.5, 9.0 | 2,240 | 11.27 | 11.16 | 8.4, 3.7 |
| 3 | `9ef8143` | 20 in 161 | **12,727/s** | 2.2 | 7.0, 10.3, 6.3 | 1,004 | 2.63 | 4.83 | 7.4, 3.4 |

In run 3, each build missed the limits narrowly in a full step at the next rate: 0.3 at 7,000/s with a GET p99 of 11.1 ms, and `9ef8143` at 14,000/s with 10.9 ms.
Both had nine shards. At that rate the load is uneven: the busiest node of `9ef8143` makes 7.4 times the mean of socket writes, against 1.8 at the peak with 14 shards.
Whether that node sets the tail was not tested.

## Peaks

The columns after the two rates describe the second step.

| nodes | run | build | stolen, s | first step, /s | second step, /s | CPU, µs | calls | socket writes | busiest by socket writes, CPU | shards |
|---|---|---|---|---|---|---|---|---|---|---|
| 36 | 1 | 0.3 | 896 in 71, disturbed | 35,847 | 34,911 | 512 | 1.34 | 1.95 | 3.5, 2.1 | 9 |
| 36 | 1 | `9ef8143` | 1,071 in 66, disturbed | 16,125 | 41,114 | 396 | 1.08 | 1.72 | 2.0, 1.8 | 12 |
| 36 | 2 | 0.3 | 18 in 38 | 54,059 | 56,205 | 379 | 1.53 | 2.20 | 2.8, 1.7 | 11 |
| 36 | 2 | `9ef8143` | 76 in 36 | 72,245 | 86,340 | 250 | 0.97 | 1.61 | 1.7, 1.4 | 14 |
| 36 | 3 | 0.3 | 1 in 37 | 56,808 | 65,415 | 320 | 1.49 | 2.18 | 2.6, 1.8 | 11 |
| 36 | 3 | `9ef8143` | 2 in 33 | 85,646 | 95,890 | 233 | 0.94 | 1.57 | 1.8, 1.4 | 14 |
| 120 | 1 | 0.3 | 2 in 65 | 18,010 | 24,063 | 927 | 2.40 | 3.85 | 10.5, 4.2 | 14 |
| 120 | 1 | `9ef8143` | 7 in 43 | 39,287 | 42,921 | 546 | 2.31 | 3.95 | 3.1, 1.8 | 25 |
| 120 | 2 | 0.3 | 34 in 55 | 20,586 | 21,871 | 982 | 2.17 | 3.56 | 13.4, 4.8 | 13 |
| 120 | 2 | `9ef8143` | 1 in 43 | 39,816 | 42,909 | 547 | 2.31 | 3.95 | 3.0, 1.9 | 25 |
| 120 | 3 | 0.3 | 1 in 53 | 23,027 | 25,932 | 874 | 2.34 | 3.81 | 11.1, 4.2 | 14 |
| 120 | 3 | `9ef8143` | 1 in 43 | 41,865 | 41,369 | 568 | 2.39 | 4.02 | 3.1, 1.9 | 24 |

On 120 nodes, the calls and socket writes per request did not fall.

## 36 nodes: PUTs alone

| run | build | stolen in 30 s, s | PUTs/s | p99, ms | CPU, µs | calls | socket writes |
|---|---|---|---|---|---|---|---|
| 1 | 0.3 | 4 | 42,093 | 198 | 533 | 1.69 | 2.06 |
| 1 | `9ef8143` | 14 | 49,839 | 119 | 454 | 0.63 | 1.12 |
| 2 | 0.3 | 4 | 44,464 | 160 | 493 | 1.62 | 2.03 |
| 2 | `9ef8143` | 3 | 47,562 | 122 | 471 | 0.70 | 1.20 |
| 3 | 0.3 | 1 | 43,351 | 184 | 516 | 1.69 | 2.09 |

The third run of `9ef8143` was skipped for lack of time. Calls per PUT fell by 60% and the CPU by only 10%.
