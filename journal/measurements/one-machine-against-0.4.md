# One machine: `15e5a0d4` against release 0.4

Did the bug fixes and the work for 120 machines slow the main job on one machine, against release 0.4 (`8b3806e7`)?
**On nine nodes the rates within the limits are equal, at the resolution of these steps, and the peak in memory is 8% lower. [36 nodes](#36-nodes-in-memory) have a higher p99, and their peak seems 5 to 7% lower.**
No run had an error, an unsent request or a wrong answer.

| figure | `15e5a0d4` | 0.4 | runs |
|---|---|---|---|
| Nine nodes in memory: highest step within the limits, requests/s | 48,000 | 48,000 | Three of three each; none at 56,000 |
| There, median p99 of GET and PUT, ms; CPU per request, µs | 8.0, 23.6; 364 | 9.2, 21.6; 355 | |
| Nine nodes in memory: peak, requests/s | **128,800** (118,900 to 140,900) | 140,700 (138,000 to 148,700) | Five undisturbed pairs; lower in all six |
| There, median p99 of GET and PUT, ms; CPU per request, µs | 38, 88; 174 | 38, 66; 163 | |
| Nine nodes on a real disk: highest step within the limits | 44,000 | 44,000 | Three of three each; none at 53,000 |
| There, median p99 of GET and PUT, ms; CPU per request, µs | 6.2, 25.3; 360 | 6.6, 21.6; 354 | |

## Method

Two virtual machines with 32 AMD EPYC vCPUs ran nothing else: one had pairs 1 to 3 in memory, the other the rest. The builds alternated, the release first, each load on a new cluster.
The servers had cores 0 to 23, and the release's generator 24 to 31. The audit log was off, and up to 32 GiB of memory were touched beforehand. `TYTO` is the build under test:

```sh
export RUNS=1 GENERATOR=path/to/tyto-0.4
TMPDIR=/dev/shm scripts/bench.sh "$TYTO --cache-size 256MiB" -- --objects 200000 --connections 2304 --duration 8s --warmup 1s \
  --rate 18000,22000,26000,30000,36000,max,max    # pairs 4 to 6: --rate 42000,48000,56000,max,max
TMPDIR=path/on/ext4 scripts/bench.sh "$TYTO" -- --objects 100000 --connections 2048 --duration 4s --warmup 1s --rate 30000,44000,53000,62000
```

**The runs in memory were meant to have 36 nodes.** The command omitted the node count, so they had the default of nine. That was noticed only after both series, so 36 nodes have only a shorter one.
The steps are short, so their rates are not comparable with [the earlier steps of 60 s](one-machine-final.md).

A cell is the p99 of GET, PUT and LIST in ms, then the servers' CPU per request in µs. Bold is outside the limits, and † marks a split, merge, voter move or election during the step.

## Nine nodes in memory

| pair | build | 18,000/s | 22,000/s | 26,000/s | 30,000/s | 36,000/s |
|---|---|---|---|---|---|---|
| 1 | 0.4 | 4.5, 18.2, 4.6; 581 | 7.1, 19.5, 5.9; 529 | 9.2, 22.0, 8.0; 500 | 7.8, 20.1, 6.9; 447 | 9.2, 21.0, 8.1; 390 |
| 1 | `15e5a0d4` | 3.4, 19.3, 3.4; 557 | 4.0, 19.5, 3.9; 506 | 5.8, 20.5, 5.6; 501 | 5.8, 20.6, 5.4; 453 | 7.6, 21.5, 7.2; 406 |
| 2 | 0.4 | 3.9, 17.9, 3.9; 542 | 4.4, 18.2, 4.2; 513 | 5.1, 18.2, 5.0; 504 | 6.0, 18.2, 6.4; 437 | 7.2, 18.7, 7.3; 396 |
| 2 | `15e5a0d4` | 3.7, 20.0, 3.7; 574 † | 4.1, 19.7, 4.0; 509 | 5.6, 20.4, 5.7; 516 | 6.1, 20.6, 5.5; 456 | 7.4, 21.4, 6.8; 420 |
| 3 | 0.4 | 3.6, 17.5, 3.8; 529 | 4.0, 17.7, 3.9; 487 | 5.4, 17.9, 5.5; 518 † | 5.4, 17.7, 5.4; 456 | 7.2, 18.6, 6.8; 419 |
| 3 | `15e5a0d4` | 3.6, 19.8, 3.6; 523 | 3.8, 20.0, 3.9; 488 | 5.5, 21.5, 5.3; 508 | 7.2, 22.0, 6.8; 475 | 7.2, 22.1, 6.9; 419 |

| pair | build | 42,000/s | 48,000/s | 56,000/s |
|---|---|---|---|---|
| 4 | 0.4 | 7.8, 19.2, 7.6; 363 | 9.6, 21.2, 8.5; 353 † | **10.9, 23.8, 10.8**; 321 |
| 4 | `15e5a0d4` | 7.9, 22.0, 7.4; 382 | 8.0, 23.6, 7.3; 365 † | **12.6, 35.8, 12.9**; 330 |
| 5 | 0.4 | 7.8, 18.8, 7.0; 362 | 9.2, 21.6, 8.3; 355 † | **10.0, 22.5, 9.0**; 320 |
| 5 | `15e5a0d4` | 7.9, 23.0, 7.2; 391 † | 7.4, 22.5, 7.1; 363 | **10.6, 29.3, 9.5**; 334 |
| 6 | 0.4 | 7.4, 18.7, 6.9; 361 | 9.2, 22.8, 8.6; 355 † | **10.3, 22.4, 8.8**; 322 † |
| 6 | `15e5a0d4` | 7.3, 21.4, 7.3; 383 | 9.5, 29.2, 8.8; 364 † | **11.0, 33.5, 10.6**; 335 |

The peak is the second of two steps. "Stolen" is the CPU time that the host withheld during the run; above one second per second, the run is disturbed. Calls and socket writes are per request.

| pair | build | stolen, s | first step, /s | peak, /s | CPU, µs | p99 of GET, PUT, LIST, ms | calls | socket writes | busiest node by CPU | shards |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4 | 124 in 85, disturbed | 123,768 | 127,519 | 171 | 44, 74, 46 | 0.40 | 0.55 | 1.10 | 11 |
| 1 | `15e5a0d4` | 4 in 87 | 131,312 | 122,632 | 186 | 39, 96, 48 | 0.42 | 0.60 | 1.09 | 11 |
| 2 | 0.4 | 14 in 86 | 133,047 | 137,964 | 163 | 39, 66, 41 | 0.41 | 0.57 | 1.09 | 12 |
| 2 | `15e5a0d4` | 8 in 88 | 129,438 | 127,713 | 178 | 38, 95, 45 | 0.41 | 0.59 | 1.08 | 11 |
| 3 | 0.4 | 1 in 85 | 139,572 | 147,589 | 154 | 37, 64, 43 | 0.43 | 0.59 | 1.04 | 13 |
| 3 | `15e5a0d4` | 7 in 88 | 131,017 | 128,818 | 173 | 39, 88, 48 | 0.42 | 0.60 | 1.10 | 11 |
| 4 | 0.4 | 6 in 67 | 144,480 | 138,211 | 164 | 40, 70, 46 | 0.41 | 0.56 | 1.06 | 12 |
| 4 | `15e5a0d4` | 5 in 69 | 125,856 | 118,892 | 192 | 40, 98, 45 | 0.38 | 0.56 | 1.16 | 10 |
| 5 | 0.4 | 2 in 67 | 146,895 | 140,720 | 163 | 38, 68, 47 | 0.45 | 0.62 | 1.03 | 14 |
| 5 | `15e5a0d4` | 1 in 70 | 140,364 | 131,910 | 174 | 36, 87, 41 | 0.44 | 0.63 | 1.11 | 12 |
| 6 | 0.4 | 1 in 66 | 144,798 | 148,658 | 153 | 35, 61, 40 | 0.43 | 0.59 | 1.04 | 13 |
| 6 | `15e5a0d4` | 1 in 69 | 142,168 | 140,851 | 162 | 34, 78, 36 | 0.38 | 0.56 | 1.15 | 10 |

The cause of the lower peak was not isolated. Calls and socket writes in all are about equal. Two counts differ:

- `metadata.Read` has 0.03 calls per request at the peak instead of 0.01, and 0.09 instead of 0.01 or 0.02 at 26,000/s, where that is one for each PUT.
  This fits [the read before a plaintext PUT](../bugs/stopped-clock-writes-plaintext-under-default.md), which only a cluster with a master key makes. `tyto dev` always has one; no run was without it.
- There are 10 to 12 shards instead of 12 to 14, and the busiest node uses 1.08 to 1.16 times the mean CPU instead of 1.03 to 1.09.

## Nine nodes on a real disk

Each run wrote 11.6 to 11.9 GB in about 35 s, and the host withheld at most 2 s. The last two steps probably reach the volume at which [this disk stalls](cost-of-the-fixes-since-0.4.md#most-of-it-was-the-machines-disk),
and each step at 53,000/s has a †. So those steps do not rank the builds.

| pair | build | 30,000/s | 44,000/s | 53,000/s | 62,000/s |
|---|---|---|---|---|---|
| 1 | 0.4 | 8.5, 33.0, 6.8; 446 † | 6.4, 21.6, 6.2; 357 | **67.6, 350.2, 61.7**; 313 † | **14.5, 184.3, 12.9**; 300 |
| 1 | `15e5a0d4` | 7.1, 28.4, 6.4; 426 † | 6.2, 27.1, 6.5; 360 | **100.4, 503.8, 99.3**; 325 † | **11.2, 98.8, 10.4**; 291 |
| 2 | 0.4 | **12.2, 33.3, 14.1**; 447 † | 6.6, 22.8, 6.2; 351 | **11.9, 64.0, 12.7**; 319 † | **12.0, 72.2, 9.9**; 285 |
| 2 | `15e5a0d4` | 7.1, 27.3, 6.1; 424 † | 5.8, 24.6, 5.8; 360 | **8.2, 57.1, 7.1**; 327 † | **12.2, 110.6, 9.8**; 295 |
| 3 | 0.4 | 8.5, 26.1, 6.8; 443 † | 6.7, 21.6, 6.7; 354 | **13.8, 69.6, 24.1**; 320 † | **268.3, 440.3, 272.4**; 289 † |
| 3 | `15e5a0d4` | 6.9, 31.5, 6.2; 433 † | 7.1, 25.3, 6.6; 361 | **10.6, 71.7, 9.7**; 329 † | **133.1, 419.8, 132.1**; 303 † |

## 36 nodes in memory

A third virtual machine ran a copy of `scripts/bench.sh` that passes `--nodes 36` to `tyto dev`, with `--rate 22000,27000,max,max --duration 5s --read-back=false` and the other flags of the runs in memory.
**Neither build was within the limits at either rate,** so that figure is unknown, but `15e5a0d4` had the higher GET and PUT p99 in every pair. Its peak was 5 and 7% lower in the undisturbed pairs, which is within the release's range.

| pair | build | stolen, s | 22,000/s | 27,000/s | first `max` step, /s | peak, /s | CPU, µs | calls | socket writes |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4 | 19 in 41 | 13.6, 29.6, 14.8; 686 | 14.8, 32.4, 16.8; 594 | 84,244 | 72,685 | 298 | 0.88 | 1.45 |
| 1 | `15e5a0d4` | 48 in 45, disturbed | 23.3, 56.3, 26.6; 679 | 27.0, 67.1, 24.7; 576 | 64,637 | 73,847 † | 280 | 0.94 | 1.57 |
| 2 | 0.4 | 14 in 42 | 15.6, 31.5, 20.2; 637 | 22.9, 41.5, 23.6; 552 | 78,094 | 88,770 | 241 | 0.85 | 1.42 |
| 2 | `15e5a0d4` | 4 in 44 | 21.8, 51.5, 17.5; 677 | 25.9, 53.8, 29.6; 588 † | 74,346 | 84,035 | 263 | 0.91 | 1.56 |
| 3 | 0.4 | 9 in 42 | 21.4, 37.4, 20.1; 668 | 19.5, 40.4, 18.3; 573 | 76,773 | 84,803 | 255 | 0.87 | 1.44 |
| 3 | `15e5a0d4` | 16 in 46 | 23.2, 53.0, 20.5; 693 | 34.6, 74.2, 40.2; 586 † | 68,821 | 78,628 | 279 | 0.93 | 1.59 |

At the peak, `metadata.Read` has 0.06 to 0.07 calls per request instead of 0.01 to 0.02, which is about the whole difference in calls.

## 36 nodes without a master key

To isolate the check before a plaintext PUT, `1cbb5e1c` alternated with the release without such a key, on a fourth machine. The generator and the script were the release's.

```sh
scripts/bench-compare.py --nodes 36 --data-directory /dev/shm "TYTO_MASTER_KEY_FILE= TYTO_AUDIT_LOG= PATH --cache-size 256MiB" \
  -- --objects 200000 --connections 2304 --duration 8s --warmup 2s --read-back=false --rate 15000,22000,22000,max,max
```

| three runs | `1cbb5e1c` | release 0.4 |
|---|---|---|
| CPU seconds that the host withheld | 23; 13; 4 | 52; 21; 3 |
| GET p99 at 15,000/s, ms | 6.1; 5.8; 6.6 | 25; 7.2; 6.0 |
| GET p99 in the two steps of 22,000/s | 14, 16; 15, 17; 10, 12 | 56, 26; 9.7, 11; 12, 11 |
| The second peak, requests/s | 82,300; 88,300; 93,600 | 72,000; 92,500; 95,400 |

In the quiet pair the builds are within 2% at the peak, and equal at 22,000/s. So the check is probably most of the loss above. The second pair is worse at 22,000/s, and I did not find why.
