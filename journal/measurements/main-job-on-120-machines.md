# The main job on 120 machines, after the bug fixes

This continues [where the time goes](where-the-time-goes.md), which has the method and counts the limits.

| target | result |
|---|---|
| 445,000 requests/s for five minutes: no error, no backlog, GET p99 200 ms | No error and nothing unsent. **The p99 is missed:** 291 ms, and 248 ms at the median client. A later build had 174 to 198 ms there, in steps of a minute, and 224 ms at best over all clients |
| 120,000/s within 43, 94 and 72 ms | **Missed, and no better than release 0.4:** GET 69, PUT 162 to 222, LIST 74 ms |
| Twice the load: only `SlowDown`, 90% of the peak, and the former p99 after 10 s | Met in the second of two runs, at 1.85 times the 919,000/s that it served. Most of the excess stayed in the clients |
| Repair at 2.4 GB/s, within 1.5 times the p99 | **2.29 GB/s,** at 1.22 to 1.27 times |
| The first two, while erasure coding keeps up | It keeps up at 120,000/s, with a GET p99 of 64 ms. At 445,000/s it did **79%** of the writes, with no error and a p99 of 336 ms |

No run had a wrong answer. All runs together took 596 core-hours.

## The questions for a cluster

Each was written before its run. On one machine a packet costs a loopback write and never queues, so it can answer none of them.

1. Where does the time of the fixed code go at 120,000 and 445,000 requests/s? Does it help if small messages to one peer wait to share a packet, and for how long should they wait?
2. (Nine servers.) A third of the kernel's time in that run belonged to no process that was sampled. Is it one thread, and so the network's bottleneck?
3. (24 servers, at the same rate for each.) A bare echo takes 5 ms at those packet rates, and Tyto's calls 20. Is the difference in the network, the kernel's scheduler, the congestion control or Tyto's own batching?
4. With paced writes, fewer envelopes, and leaders and copies kept off machines with stolen CPU: which interval and how many shards are best at full size? And what do a new partition, an overload and a repair do there?
5. With the chosen defaults: five minutes of 445,000/s on moving partitions, twice the peak, the repair of a zone and two disks, and erasure coding beside the load.
6. The final code against release 0.4, alternating on the same machines; and the overload again, after a change of its errors.

Other entries count only the runs at full size, so their runs 1 to 3 are 1, 4 and 5 here. Each run had new machines: unless stated, 120 servers and 36 to 44 clients of 4 vCPUs, `--cache-size 4GiB`, and 72,000 connections. So only the steps of one run can be compared.
Runs 1 to 4 kept their data on a device that can simulate a power loss, where a sync takes 8 to 10 operations. Runs 5 and 6 used the root disks (2 to 3), because five minutes do not fit on that device.
From run 3 on, the generator reuses its last idle connection, for every build. A *bare echo* is 8 bytes over TCP between two servers, by a separate process beside the load (`scripts/roundtrip` in `cdc403c7`).

## Run 1: the fixed code (`7fdc1704`)

The generator could not yet move to new prefixes, so these steps are of 14 s on 3 million objects in settled shards. They flatter that build.

| Part of the job | Measured | Limit | Half, 90% and all clients finished; or p50, p99 in ms | Servers' time: Tyto, other kernel work, stolen, idle | Disks busy | Why the last were last |
|---|---|---|---|---|---|---|
| Write 3 million objects | 24 s | 6 s | 23, 23, 24 s | Not recorded | | No tail |
| 120,000/s | Outside the limits | 5 and 12 ms | GET 13, 107. PUT 39, 197 | 18%, 25%, 12%, 45% | 39% | Machines without CPU: the four slowest gateways had lost 2.1 to 2.7 cores |
| 445,000/s | Served, no error | The same | GET 78, 367. PUT 206, 758 | 28%, 34%, 14%, 24% | 51% | The same, as gateways and as leaders: nearly every node led a shard |

| Stage in the gateway: typical, slowest 1%, in ms | 120,000/s | 445,000/s |
|---|---|---|
| **GET** | 9.2, 126 | 58, 370 |
| Waiting for the lookup; for the bytes; for a thread | 8.2, 80; 0.9, 42; 0, 3 | 53, 254; 3.3, 66; 1.3, 49 |
| **PUT** | 33, 248 | 187, 761 |
| Waiting for the append; the fifth copy; the commit, or a leader that does all three | 12, 114; 1.7, 58; 19, 69 | 103, 300; 7.6, 102; 69, 282 |

I had expected the 1.7% errors and the p99 of 3 s that an earlier test of release 0.4 had. With this generator the release does not have them either (run 6), so they are not a gain of the bug fixes.
The order of work that followed: take work off the machines without CPU, then fewer packets.

## Run 2: what the network can do

No thread is saturated. The missing time belongs to a second process and to kernel workers, which deliver the received bytes. A bare echo among nine otherwise idle machines, in steps of 2.5 s, on three of them:

| packets a second on each | p50, ms | p99, ms | kernel cores |
|---|---|---|---|
| 800 | 2.1 to 2.2 | 10 to 13 | 0.2 |
| 8,000 | 2.0 to 2.2 | 27 to 30 | 0.9 |
| 20,000 | 2.5 to 2.6 | 75 to 78 | 1.4 |
| 60,000 | 5.3 to 5.7 | 45 to 58 | 1.6 |

The cost is far from linear, so most of it is wake-ups. And **one bare round trip uses most of the 43 ms that a GET has for three.**

## Runs 3 and 4: the changes

| change | its own gain |
|---|---|
| [Paced writes](../decisions/write-pacing.md), in place of the gateway's wait for a batch | Switched in one cluster at 445,000/s: 9.3 → 6.6 packets a request; GET p50 70 and 86 → 63 ms; PUT p50 187 and 226 → 146 ms |
| [Fewer envelopes](../decisions/journal-messages.md) | 0.31 → 0.12 a request at 445,000/s, and 0.38 → 0.28 at 120,000/s. Its latency was not separated |
| [Fewer, larger shards](../decisions/moving-load.md) | Two clusters in turn, 125 and 70 shards: 0.15 → 0.08 read rounds and 0.13 → 0.07 envelopes a request; GET p50 61 to 65 → 55 to 61 ms |
| [Leaders](../decisions/stolen-cpu.md), [copies](../decisions/writes-and-stolen-cpu.md) and [reads](../decisions/encoding-under-load.md) avoid stolen CPU | Separated only in models. The bytes' share of the slowest GETs fell from 42 to 7 ms at 120,000/s, and from 66 to 24 at 445,000/s |
| [Shorter pauses in a split](../decisions/pauses-of-shard-changes.md) | Only in a model: 820 → 316 ms for the slowest GET |

One step of run 4 had 74 failed PUTs, all through a gateway whose host took 3.0 to 3.5 of its 4 cores for 20 s. A bare echo took 556 ms there.

## Run 5: five minutes, an overload, a repair and erasure coding (`32b899ac`)

```sh
scripts/bench-compare.py --runs 1 --servers ... --clients ... --self HOST "bin/tyto --cache-size 4GiB" \
  -- --limits 43ms,94ms,72ms --read-back=false --connections 72000 --partition-interval 100s --rate 445000@15s+300s
```

| step | served | GET p50, p99; the median client's p99, ms | PUT p50, p99 | errors | leader and voter moves a second |
|---|---|---|---|---|---|
| Five minutes, with three new partitions | 444,994 | 62, 291; 248 | 133, 487 | 0 | 0.18, 0.67 |
| `--encode-after 10s --snapshot-window 0`: 120,000/s for 35 s, after 55 s | 119,939 | 14, 64; 60 | 38, 106 | 0 | 0.09, 0.03 |
| Then 445,000/s for 45 s, after 55 s | 445,067 | 68, 336; 270 | 158, 545 | 0 | 0, 0 |

In the five minutes the p99 of each second had no trend, and a new partition raised it to at most 585 ms, for about two seconds (one client). The slowest client had 1,745 ms.
Encoding and deletion removed 163 MB/s of the 139 written at 120,000/s, which includes a backlog, and 366 of 461 at 445,000/s. That step began only 55 s after the rate had risen, and an extent waits 50 to 70 s, so its share may be too low. Everything was read back afterwards.

[The repair](../decisions/guaranteed-repair-rate.md) and [the overload](../decisions/overload.md) have their own entries. The latter failed: beside `SlowDown`, a jump from 120,000 to 850,000/s gave 44,601 `ServiceUnavailable`, and 1,700,000/s another 18,827.

## Run 6: the final code (`1d434084`) beside release 0.4

```sh
scripts/bench-compare.py --servers ... --clients ... --self HOST "old: path/to/tyto-0.4 --cache-size 4GiB" "new: bin/tyto --cache-size 4GiB" \
  -- --limits 43ms,94ms,72ms --read-back=false --objects 1000000 --connections 72000 --partition-interval 45s --rate 120000@3s+60s,445000@7s+60s
```

Each cell lists the three runs. In the third, the step of 120,000/s lasted only 12 s, for lack of budget. The baseline (`88fc85c`) was not run.

| | this build | release 0.4 |
|---|---|---|
| Write a million objects: all clients finished, s (limit 2) | 7; 8; 8 | 14; 12; 11 |
| **445,000/s:** GET p50, ms | 53; 55; 54 | 78; 76; 79 |
| GET p99 of the median client | **184; 198; 174** | 293; 311; 285 |
| GET p99 of all clients | 224; 245; **4,719** | 3,539; 598; 4,686 |
| PUT p50; then p99 | 119; 125; 121. 436; 467; 4,719 | 180; 176; 187. 3,670; 758; 4,751 |
| Errors; then unsent requests | 0; 0; 0. 0; 0; 51,252 | 0; 9; 0. 17,583; 0; 98,711 |
| Packets a request (limit 7.5, as estimated before); then CPU, µs | 6.9; 6.8; 6.8. 338; 331; 326 | 10.3; 10.1; 10.2. 369; 364; 356 |
| Voter moves a second; then shards afterwards | 1.8; 1.3; 2.1. 85; 84; 81 | 12.7; 13.2; 9.9. 232; 206; 191 |
| Bare echo: p50; then p99 | 4.7; 5.2; 4.9. 33; 37; 29 | 14; 13; 16. 50; 50; 67 |
| **120,000/s:** GET p50 | 14; 14; 16 | 14; 12; 14 |
| GET p99 | 69; 69; 92 | 210; **55**; 91 |
| GET p99 of the median client | 65; 68; 71 | 102; 53; 88 |
| PUT p99 | 222; 162; 242 | 268; **109**; 169 |
| LIST p99 | 74; 74; 127 | 240; 71; 110 |
| Packets a request; then the busiest server over the mean | 11.6; 11.6; 11.9. 2.9; 2.8; 2.6 | 15.6; 15.8; 15.1. 1.5; 1.6; 1.8 |
| Bare echo: p99 | 15; 19; 18 | 23; 15; 22 |

In each step with a p99 of seconds, the slowest client had lost 2 cores to its host and fell behind. Counted from the sending, the p99 of all requests at 445,000/s was 247 to 254 ms, against 358 to 373.

| The second run | Servers' time: Tyto, other kernel work, stolen, idle | Disks busy | GET: typical, slowest 1% | Of that, the lookup | Why the last were last |
|---|---|---|---|---|---|
| 120,000/s | 17%, 22%, 8%, 54% | 13% | 9.6, 47 ms | 8.9, 45 | 31 leaders with up to 33,000 packets a second; and gateways that had lost 1.5 to 2.2 cores, with a p99 of 117 to 131 ms |
| 445,000/s | 30%, 35%, 6%, 29% | 16% | 51, 225 ms | 47, 182 | No gateway stands out (median 208 ms, worst 255), so it is the leaders; see below |

The overload had 360,000 connections, and `--rate 120000@6s+10s,445000@2s+6s,1700000@0s+22s,120000@10s+10s`. It **served 919,000/s**, which is the limit that was estimated for these machines.
The only errors were 203,942 `SlowDown`, and no election took place. An answer took up to 1.7 s from its sending (p99). The generator could not send 15.7 million requests, because answers and refusals were slow.
The GET p99 was 97 ms before and 56 ms afterwards. Unlike run 5, it had no jump straight from 120,000/s, so the two are not the same test.

## What stands in the way

- **200 ms over all clients at 445,000/s.** A lookup is two round trips and the wait for a round. Each round trip has a p99 of 30 to 37 ms without Tyto, and up to 40 ms of pacing.
  And a node collects garbage for 205 ms at the median (90%: 314), about 1.1% of the time, on a machine with one idle core. That alone is more than the 1% that a p99 allows, for a request that needs a gateway and a leader.
  It is a suspect, not a finding: the traces cover only gateways, and in run 5 the p99 did not rise while the heap grew. A cache outside Go's heap would test it.
  Separately, one client in 38 that loses half its cores sets the p99 of all, whatever the servers do.
- **43 ms at 120,000/s.** A GET is three round trips, each with a bare p99 of 15 to 23 ms, or 35 to 47 on the machines of run 4. A gateway that has lost two cores exceeds the limit threefold by itself.
  Only a lease removes a round trip, and it [needs clocks or costs availability](../decisions/views.md).
- **The higher split load is a loss at 120,000/s.** It leaves 33 shards, whose leaders are busy enough to pace. The release's best run, on 117 shards, beat each of this build's. After the overload this build had 70 shards, and its best
  figures: 56, 87 and 61 ms, with warm caches. **The next thing to try is a least split load of about 7,500 in place of 15,000.** I did not change it, because no budget was left to measure it.
