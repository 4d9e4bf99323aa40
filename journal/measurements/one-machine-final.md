# One machine: `a4bd7454` against 0.3, the baseline and SeaweedFS

Where does the main job stand against the release 0.3 (`5292a6e`)? **Of the targets for speed, only `hot-key` on nine nodes is met.** No run of Tyto had an error or a wrong answer.

| figure | `a4bd7454` | 0.3 | ratio | target | undisturbed pairs |
|---|---|---|---|---|---|
| 36 nodes within the limits, requests/s | 26,700 and 22,800 | 6,000 and 7,000 | 4.5 and 3.2; 3.8 together | R1: 4, missed | Two of three |
| 36 nodes, peak | 101,100 and 105,800 | 79,100 and 78,100 | 1.3 | R2: 2, missed | Two of three |
| 120 nodes, peak, median | 53,800 | 38,400 | 1.4 | R2: 2.5, missed | Three |
| There, the busiest node over the mean, by socket writes and by CPU | 2.8 and 1.9 | 8.6 and 4.1 | | R2: 2, met only by CPU | Three |
| Nine nodes on a real disk within the limits | 53,400 and 44,200 | 38,200 twice | 1.3 | R3: 2, missed | Two of two |
| `hot-key` on nine nodes, median GET p99, ms | 5.8 | 8.8 | | R4: 10, met in steps of 10 s | Three |
| `hot-key` on 36 nodes | 18.4 and 14.1 | 23.4 | | R4: 10, missed | One of three |
| 36 nodes, peak of PUTs | 52,600 and 54,800 | 48,900 and 47,300 | 1.1 | W1: 2, missed | Two of three |
| Nine nodes in memory: `full`, `scan`, `large`, PUTs of 1 MiB | | | 1.35, 1.2, 1.0, 1.1 | W2: 1.5, missed | One or two of each |
| There, `mixed`, median | 120,600 | 125,800 | 0.96 | | One of three, at 1.06 |
| Peak with encryption, over plain | 0.95 | | | At least 0.90: met | Five rounds; standard error 0.02 |
| Peak with 1,000 sessions, over one key | 0.96 | | | At least 0.95: met by [a longer series](#temporary-credentials-and-encryption) | The same; 0.025 |

## Method

[The manual](../../docs/performance.md#one-machine) has the commands. The builds alternated, the older first, each load on a new cluster and with the generator of `a4bd7454`. The audit log was off except for the features.
96 GiB of memory were touched beforehand. Three virtual machines of one type took the runs in turn, and each pair ran on one of them. "Stolen" is the CPU time that the host withheld, beside the load's duration;
above one second per second, a run is disturbed. Every answer was checked, but only the searches and `hot-key` read all keys back. A `*` marks a split, merge, voter move or election during the step.

Time ran out before the third pair on the real disk, the third pair of 1 MiB PUTs, Ceph, and the baseline's other loads.

## Within the limits

The trials are in thousands of requests/s and in order: `+` was within the limits, and `-` outside. They last 3 s, except the attempts at the full step, whose p99 of GET and PUT follow in parentheses.

| nodes | run | build | stolen, s | result, /s | GET p50, ms | p99 of GET, PUT, LIST, ms | CPU, µs | calls | socket writes | busiest by socket writes, CPU | shards | trials |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 36 | 1 | 0.3 | 1,013 in 230, disturbed | None: a timeout ended a step at 3,373 | 3.0 | 10.2, 13.3, 9.5 | 3,064 | 14.59 | 14.42 | 8.6, 4.1 | 9 | 6.5- 4.6+ 5.5+ 6.0+ 6.0- (10.8, 13) 5.4- (10.8, 13) 4.5- (11.2, 14) |
| 36 | 1 | `a4bd7454` | 823 in 195, disturbed | 8,069 | 2.5 | 7.4, 19.2, 8.0 | 1,008 | 2.59 | 4.59 | 8.9, 4.4 | 9 | 15.0- 10.7+ 12.7- 11.7- 10.7- (13.1, 30) 9.7- (10.9, 25) |
| 36 | 2 | 0.3 | 1 in 96 | 5,975 | 1.7 | 5.6, 7.2, 5.2 | 2,123 | 15.03 | 15.18 | 4.4, 2.6 | 10* | 6.5- 6.5- 4.6+ 5.5+ 6.0+ |
| 36 | 2 | `a4bd7454` | 2 in 165 | 26,732 | 2.0 | 8.5, 22.5, 9.7 | 554 | 1.96 | 3.55 | 5.2, 3.1 | 10 | 15.0+ 21.0+ 29.4+ 41.2- 34.8- 32.0- 29.4- (10.9, 26) |
| 36 | 3 | 0.3 | 23 in 97 | 7,044 | 2.1 | 7.3, 9.7, 6.6 | 2,010 | 13.04 | 13.05 | 6.8, 3.6 | 10 | 8.3- 8.3- 5.9+ 7.0+ 7.6- |
| 36 | 3 | `a4bd7454` | 7 in 92 | 22,792 | 2.2 | 9.1, 23.9, 10.1 | 620 | 2.04 | 3.67 | 4.7, 2.7 | 10* | 27.0- 19.3+ 22.8+ 24.8- |
| 9 | 1 | 0.3 | 4 in 157 | 38,172 | 2.9 | 9.6, 22.1, 9.0 | 384 | 1.73 | 1.76 | 3.1, 2.0 | 6 | 30.0+ 42.0+ 58.8- 49.7- 45.7- 42.0- (10.3, 42) |
| 9 | 1 | `a4bd7454` | 2 in 104 | 53,442 | 2.3 | 7.0, 32.6, 6.7 | 304 | 1.00 | 1.55 | 1.6, 1.3 | 8 | 42.0- 42.0+ 58.8+ 82.3- 69.6- 64.0- 58.8- (9.6, 140) |
| 9 | 2 | 0.3 | 2 in 137 | 38,191 | 2.7 | 9.5, 20.4, 8.8 | 397 | 1.79 | 1.85 | 3.1, 2.0 | 6 | 30.0+ 42.0+ 58.8- 49.7- 45.7- 42.0- (13.1, 62) |
| 9 | 2 | `a4bd7454` | 2 in 136 | 44,159 | 2.1 | 6.8, 22.0, 7.1 | 339 | 1.23 | 1.88 | 1.5, 1.3 | 8* | 42.0- 42.0+ 58.8+ 82.3- 69.6- 64.0- 58.8- 53.5- (7.8, 131) |

**The ratio of 4.5 probably understates 0.3.** Its search never returned above the first rate, which had missed on a new cluster, and its result had a GET p99 of only 5.6 ms. So the third pair started both searches higher.
On the real disk, the PUT p99 ended the full steps of `a4bd7454` that missed, while its GETs were within their limit.

## Peaks

`mixed` has two steps of 8 s, of which the second counts and fills the columns after the rates. PUTs alone have one step.

| load | run | build | stolen, s | first step, /s | result, /s | CPU, µs | p99 of GET, PUT, LIST, ms | calls | socket writes | busiest by socket writes, CPU | shards |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 36 nodes | 1 | 0.3 | 1 in 25 | 69,388 | 79,147 | 284 | 76, 77, 68 | 1.38 | 2.08 | 2.9, 2.0 | 11 |
| | 1 | `a4bd7454` | 0 in 25 | 96,337 | 101,127 | 226 | 50, 76, 67 | 0.90 | 1.49 | 1.9, 1.4 | 16 |
| | 2 | 0.3 | 154 in 28, disturbed | 49,366 | 50,200 | 373 | 136, 117, 111 | 1.47 | 2.14 | 3.2, 2.2 | 10* |
| | 2 | `a4bd7454` | 197 in 28, disturbed | 60,796 | 65,417 | 269 | 79, 118, 82 | 0.79 | 1.31 | 2.2, 1.6 | 12 |
| | 3 | 0.3 | 0 in 25 | 68,066 | 78,096 | 289 | 80, 81, 71 | 1.41 | 2.13 | 2.7, 1.9 | 11* |
| | 3 | `a4bd7454` | 0 in 25 | 93,317 | 105,801 | 217 | 49, 84, 58 | 0.92 | 1.52 | 1.8, 1.5 | 16* |
| 120 nodes | 1 | 0.3 | 1 in 34 | 26,499 | 27,074 | 803 | 291, 230, 239 | 2.48 | 3.89 | 10.1, 4.5 | 14 |
| | 1 | `a4bd7454` | 1 in 32 | 46,461 | 49,724 | 475 | 142, 264, 244 | 2.28 | 3.69 | 3.0, 2.1 | 33* |
| | 2 | 0.3 | 0 in 33 | 25,519 | 38,432 | 591 | 205, 158, 185 | 2.43 | 3.87 | 8.3, 4.1 | 15* |
| | 2 | `a4bd7454` | 0 in 30 | 55,913 | 62,571 | 376 | 107, 191, 178 | 2.12 | 3.52 | 2.8, 1.8 | 38* |
| | 3 | 0.3 | 0 in 31 | 33,804 | 41,009 | 555 | 181, 183, 167 | 2.32 | 3.77 | 8.6, 4.1 | 15* |
| | 3 | `a4bd7454` | 0 in 31 | 49,531 | 53,792 | 440 | 121, 193, 195 | 2.19 | 3.57 | 2.7, 1.9 | 32* |
| PUTs, 36 nodes | 1 | 0.3 | 0 in 16 | | 48,943 | 464 | PUT 160 | 1.70 | 2.09 | 1.6, 1.6 | 13* |
| | 1 | `a4bd7454` | 7 in 16 | | 52,564 | 425 | PUT 132 | 0.68 | 1.19 | 2.1, 1.4 | 12* |
| | 2 | 0.3 | 139 in 20, disturbed | | 34,675 | 541 | PUT 161 | 1.69 | 2.07 | 1.9, 1.5 | 11* |
| | 2 | `a4bd7454` | 111 in 19, disturbed | | 38,909 | 486 | PUT 151 | 0.72 | 1.22 | 2.0, 1.6 | 11* |
| | 3 | 0.3 | 0 in 16 | | 47,271 | 484 | PUT 177 | 1.71 | 2.13 | 1.6, 1.5 | 13* |
| | 3 | `a4bd7454` | 0 in 16 | | 54,799 | 419 | PUT 91 | 0.65 | 1.15 | 2.1, 1.4 | 12* |

On 120 nodes, the CPU per request of both builds varied by a quarter or more with no stolen time and about the same counts. The cause is unknown. The three pairs have ratios of 1.8, 1.6 and 1.3.

## One hot key

Steps last 10 s, and each answered 104,800 to 105,300 requests/s. Nine nodes are on the real disk, and 36 in memory. A cell is the p99 of GET and of PUT in ms, µs of CPU per request, and the seconds stolen in 13 s.

| nodes | build | run 1 | 2 | 3 |
|---|---|---|---|---|
| 9 | 0.3 | 8.8, 18.8, 148, 0 | 8.2, 17.7, 149, 0 | 10.0 (just within), 21.4, 147, 0 |
| 9 | `a4bd7454` | 6.2, 20.9, 128, 0 | 5.8, 21.0, 132, 0 | 5.3, 20.7, 131, 0 |
| 36 | 0.3 | 123.4, 152.6, 150, 52, disturbed | 46.8, 38.7, 146, 37, disturbed | 23.4, 20.9, 165, 2 |
| 36 | `a4bd7454` | 133.1, 243.7, 139, 48, disturbed | 18.4, 28.3, 142, 0 | 14.1, 23.7, 162, 1 |

## Nine nodes in memory

Each system's four loads ran in turn on one new cluster, in the order baseline, 0.3, `a4bd7454`, SeaweedFS; [the manual](../../docs/performance.md#seaweedfs-and-ceph) has the flags. PUTs of 1 MiB had their own clusters
(`--sizes 1MiB --mix 0:1:0 --objects 200 --connections 256`, 3 s). A cell is the rate, µs of CPU per request, and the stolen seconds. `large` has MB/s read and written instead of the first two.

| load | system | run 1 | 2 | 3 |
|---|---|---|---|---|
| `mixed` | Baseline, `88fc85c` | 186,774, 106, 11 in 10, disturbed | 187,845, 106, 9 in 9 | 194,954, 106, 5 in 10 |
| | 0.3 | 125,792, 150, 7 in 10 | 114,028, 157, 23 in 10, disturbed | 126,061, 152, 6 in 10 |
| | `a4bd7454` | 133,842, 152, 6 in 10 | 111,931, 163, 27 in 10, disturbed | 120,625, 162, 15 in 10, disturbed |
| | SeaweedFS 4.53 | 15,104, 1,493, 8 in 11 | 14,841, 1,509, 8 in 13 | 13,891, 1,589, 19 in 12, disturbed |
| `full` | 0.3 | 29,244, 760, 0 in 5 | 28,053, 774, 8 in 5, disturbed | 26,835, 836, 3 in 5 |
| | `a4bd7454` | 42,343, 523, 1 in 5 | 37,895, 578, 3 in 5 | 32,734, 644, 12 in 5, disturbed |
| | SeaweedFS | 12,742, 1,838, 1 in 7 | 10,777, 2,085, 10 in 8, disturbed | 11,645, 1,976, 8 in 6, disturbed |
| `scan` | 0.3 | 3,042, 7,583, 0 in 5 | 2,764, 8,227, 2 in 5 | 2,895, 7,964, 5 in 5 |
| | `a4bd7454` | 3,538, 6,447, 1 in 5 | 3,533, 6,301, 5 in 5 | 2,926, 7,634, 10 in 5, disturbed |
| | SeaweedFS | 2,500, 9,220, 1 in 6 | 2,621, 8,740, 2 in 6 | 2,225, 10,315, 5 in 6 |
| `large` | 0.3 | 1,915 + 1,074, 0 in 5 | 2,015 + 1,006, 3 in 5 | 2,118 + 894, 6 in 5, disturbed |
| | `a4bd7454` | 1,893 + 1,163, 0 in 5 | 2,217 + 1,141, 6 in 5, disturbed | 1,784 + 1,051, 9 in 5, disturbed |
| | SeaweedFS | 1,418 + 425, 1 in 7 | 791 + 403, 2 in 6 | 1,191 + 492, 3 in 7 |
| PUTs of 1 MiB | 0.3 | 1,418, 16,289, 2 in 5 | 1,358, 17,107, 2 in 5 | |
| | `a4bd7454` | 1,546, 14,432, 3 in 5 | 1,477, 15,159, 3 in 4 | |

The baseline's default coherence relies on clocks, so its reads make no round between zones. **This version reaches 0.64 of its peak.**
SeaweedFS had no error, but 2, 21 and 3 wrong answers in `mixed`, and 3 in the third run of `full`. The first of each was an acknowledged key reported absent.

## Temporary credentials and encryption

Nine nodes in memory with the audit log on, a new cluster for each step and a rotating order: `--objects 100000 --connections 2048 --rate max --duration 5s --warmup 1s`.
A cell is requests/s, µs per request, and the seconds stolen in 9 to 11 s.

| round | plain | `--sessions 1000` | `--encrypt` |
|---|---|---|---|
| 1 | 136,216, 163, 2 | 125,884, 175, 6 | 128,180, 175, 2 |
| 2 | 126,651, 171, 9 | 121,566, 178, 9 | 125,251, 176, 3 |
| 3 | 128,909, 168, 6 | 128,290, 168, 6 | 120,503, 179, 7 |
| 4 | 124,970, 174, 9 | 128,851, 166, 7 | 124,408, 176, 3 |
| 5 | 139,430, 157, 0 | 125,175, 175, 2 | 124,179, 179, 3 |
| Geometric mean over plain | | 0.96 | 0.95 |

The plain steps of rounds 2 and 4 were at the threshold of a disturbed run, which favours the features. Without those rounds, the ratios are 0.94 for sessions and 0.92 for encryption.

Five rounds could not decide the limit for sessions, so 46 more steps ran on the server of `575b48c9`, with the same options, in the order plain, sessions, sessions, plain, sessions, plain, plain, sessions. None was disturbed, or had an error.
**Sessions cost 2.7%, with a standard error of 0.6 points** over the six series, so the limit holds.

| series | plain, requests/s | `--sessions 1000` | ratio of geometric means |
|---|---|---|---|
| 1 | 144,185; 146,666; 136,838; 138,431 | 137,593; 132,699; 145,646 | 0.979 |
| 2 | 135,510; 138,510; 151,832; 151,409 | 134,096; 136,036; 141,853 | 0.953 |
| 3 | 148,246; 165,412; 160,903; 157,882 | 154,799; 152,425; 163,846; 151,287 | 0.984 |
| 4 | 153,769; 150,653; 162,195; 148,375 | 147,435; 151,700; 154,674; 149,375 | 0.981 |
| 5 | 160,675; 163,921; 159,862; 162,995 | 158,243; 151,010; 158,392; 152,502 | 0.958 |
| 6 | 162,651; 157,849; 157,532; 153,077 | 150,179; 155,273; 157,616; 156,726 | 0.982 |
