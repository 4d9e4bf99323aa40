# Balancing on 60 processes

`TMPDIR=/dev/shm scripts/bench-balancing.py bin/tyto --idle-seconds 25`, on 32 vCPUs (AMD EPYC) that the servers and the generator share, with the disks in memory and `--shard-split-load 2000`.
It runs `tyto bench --rate max --duration 15s` twice, and then `--rate 12000 --duration 120s`. Each load first writes 50,000 objects; the default of 1.5 million would not fit in memory.

Each cell has three runs. Release 0.4 (`8b3806e7`) alternated with the first fix. The final fix ran about half an hour later on another machine of that kind, **without the release beside it**.
The first fix had [all changes](../decisions/balancing-at-rest.md) but those of "What the model missed".

| | release 0.4 | first fix | final fix |
|---|---|---|---|
| Last minute of load: leader moves | 431, 221, 378 | 20, 19, 6 | 0, 0, 0 |
| Voter moves | 1,021, 1,096, 973 | 102, 163, 67 | 0, **2, 1** |
| Splits | 23, 24, 43 | 23, 31, 13 | 0, 0, 0 |
| Healthy samples of the status | 13 of 104, 13 of 111, 21 of 99 | all 298 | all 344 |
| Busiest leader, accesses/s | 3,108, 2,970, 2,474 | 1,208, 1,378, 1,319 | **3,193, 2,695, 3,137** |
| All leaders, accesses/s | 48,400, 36,100, 42,800 | 30,200, 29,300, 29,000 | 44,300, 43,000, 43,800 |
| Read-back and the next 5 s: moves | 267, 252, 180 | 31, 36, 49 | 23, 21, 0 |
| The next 25 s: moves | 506, 514, 548 | 57, 44, 40 | 0, 0, 0 |
| Healthy samples | 10 of 43, 9 of 43, 8 of 41 | all 130 | all 147 |
| Shards at the end | 147, 142, 175 | 135, 159, 151 | 93, 111, 100 |
| GET p99 at 12,000/s, ms | 18, 25, 11 | 18, 12, 8 | 11, 6, 9 |
| First closed loop, 1000/s | 31.4, 38.5, 43.4 | 31.6, 40.5, 41.0 | 29.1, 44.1, 40.3 |
| Second closed loop, 1000/s | 31.1, 36.6, 40.6 | 28.2, 37.9, 38.6 | 33.1, 40.7, 35.5 |
| Seconds from the start of `tyto bench` to 80% of the peak, first and second bucket | 7.4, 7.2; 8.4, 5.6; 6.4, 6.3 | **12.6, 14.7**; 6.6, 5.5; 5.6, 6.5 | 8.7, 9.0; 6.3, 7.4; 6.4, 6.4 |
| CPU seconds that the host withheld | 65, 135, 11 | 193, 25, 6 | 46, 10, 28 |

No measured step had an error. With either fix, every sample of the status was healthy in all phases, the closed loops included.

## What was missed

- **Two runs moved one or two voters in the last minute.** The cause was not observed. In the model, a shard at the limit of a hot one does this.
- **The busiest leader is not shown to be as low as the release's.** Its median is 6% higher, and the ranges overlap. The figure sums the counters of validated keys, commands and 15 times the uncached reads.
  That last counter includes background queries, which must be about two thirds of the total, since the clients cause about 14,000. So the figure shows mostly where those went, and no counter has the clients' share alone.
  In the first fix they still counted as load and split the shards, which spread them.
- Under the release, leadership rotates within the minute, which lowers a node's mean.

## After the changes for a moving load

One run of [those changes](../decisions/moving-load.md) had only four busy cores, with `--split-load 600 --rate 2500 --objects 15000`. The cluster served 1,600 of the 2,500 requests a second, so this
is an overload of two minutes, and **not a repetition of the check above**. Its last minute had 3 leader moves, no voter move, no split and no handover, and all 23 samples of the status were healthy.
Nothing moved after the load. The step had 7 errors, whose codes the script does not print.
