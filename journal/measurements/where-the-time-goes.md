# Where the time goes on 120 machines

## The question for a cluster

On one machine, 120 processes share 24 cores, a message costs a loopback write, and no packet queues. So one machine cannot say where
the time of the main job goes at its full size: whether the default read path (`quorum`, never run on separate machines) is limited there by
the servers' CPU, by a few busy leaders, or by waiting for the network. The answer orders the speed work. The full size is 120 servers, so
that is the smallest cluster that answers it.

## Method

120 servers and 36 clients, each a virtual machine with 4 vCPUs, default settings, 3 million objects. Their traffic passes through a tunnel on their
own cores, and their hosts have other tenants. Each figure is of **one run**.

```sh
scripts/bench-compare.py --runs 1 --servers ... --clients ... --self HOST --observe-after 14 --observe-seconds 8 bin/tyto \
  -- --limits 43ms,94ms,72ms --duration 25s --warmup 10s --connections 16200 --rate 120000,30000,60000,250000,max \
  -- --workload hot-key --limits 43ms,94ms,72ms --duration 25s --warmup 8s --connections 50000 --rate 100000
go run ./scripts/tracestages bin/bench/*-step2-server*.trace
```

The machines' time comes from `/proc/stat` on all 120. The stages come from execution traces of 3 s on eight gateways. The traces are taken
during the step, so they slow nine servers for 3 of its 25 s. [docs/bench.md](../../docs/bench.md#where-the-time-goes) describes both.

### How the limits are counted

- **Cores.** The hosts withheld 0.68 of each server's 4 cores, which leaves 398.
- **A packet** costs 51 µs outside Tyto (1.05 cores for 20,400 packets a second, at the peak).
- **A request** of the mix needs at least about 55 µs in Tyto, with everything batched, and about 7.5 packets: 4 with the client, the rest for five copies, the journal and
  the proofs. That is 440 µs, so 398 cores carry **900,000 requests/s**. The packet count is an estimate.
- **A PUT** needs about 300 µs and 10 packets, so 3 million take **6 s**. Their 150 GB would take the disks 3 s.
- **A read** of a cold key needs about 150 µs and 10 packets (client, record, bytes), so 4.8 million take **8 s**.
- **Latency.** An idle round trip takes 2 to 3 ms. A GET needs two in series (client and proof): **5 ms**. A PUT needs four and two syncs: **12 ms**.

## Before the speed work (`ec9f65f`)

| Part of the job | Measured | Limit | Half, 90% and all of the clients had finished after | Or the typical request, and the slowest 1% (p50, p99) | Servers' time: Tyto, packets, stolen, idle | Disks busy | Why the last were last |
|---|---|---|---|---|---|---|---|
| Write 3 million objects into a new bucket | 32 s | 6 s | 31, 32, 32 s | | Not recorded | | No tail: all clients wait for the same few shards |
| `mixed`, 30,000/s | Outside the limits | 5 and 12 ms | | GET 17.5, 85 ms. PUT 30, 129 ms | 13%, 15%, 19%, 54% | 29% | Waiting for one other node |
| `mixed`, 60,000/s | Outside the limits | The same | | GET 20, 113 ms. PUT 35, 167 ms | 15%, 19%, 19%, 48% | 39% | The same |
| `mixed`, 120,000/s | Outside the limits | The same | | GET 46, 262 ms. PUT 79, 342 ms | 19%, 22%, 20%, 39% | 49% | The same; shards were still splitting |
| `mixed`, closed loop | **214,700/s** | 900,000/s | | GET 62, 252 ms. PUT 84, 324 ms | 25%, 26%, 17%, 32% | 57% | More work: 37 leaders, with up to 2.3 times the mean packets |
| `mixed`, 250,000/s offered | 219,600/s and a backlog of 8 s | The same | | | 25%, 26%, 18%, 32% | 57% | The same |
| `hot-key`, 105,000/s offered | 101,300/s: the overwrites fall behind by 27 s | 5 and 12 ms | | GET 79, 266 ms | 10%, 13%, 16%, 61% | 12% | More work: one leader has 6.5 times the mean packets |
| Read back 4.8 million keys | 30 s | 8 s | 27, 28, 30 s | | Not recorded | | A tail of 2 s; its cause was not recorded |

No step had an error or a wrong answer. The stages in the gateway, as mean milliseconds of the typical request and of the slowest 1%:

| Stage | 30,000/s | Closed loop | `hot-key` |
|---|---|---|---|
| **GET** | 12.2, 94 | 57, 280 | 79, 243 |
| Waiting for the lookup at the leader | **10.4, 90** | **53, 208** | **76, 241** |
| Waiting for the bytes | 1.6, 4.1 | 3.4, 52 | 2.3, 0.6 |
| Running, or waiting for a thread | 0.2, 0.2 | 0.7, 19 | 1.2, 1.1 |
| **PUT** | 25, 169 | 80, 415 | 57, 160 |
| Waiting for the append to four disks | 10.4, **150** | 33, **259** | 8.7, 8.5 |
| Waiting for the commit | 14.5, 18 | 46, 107 | 48, 151 |
| A leader's wait for its read round (p50, p99) | 2.3, 6.4 | 15.6, 49 | 4.7, 35 |

### What it says

- **The machines mostly wait.** Even at the peak, a third of the CPU time is idle and Tyto uses a quarter. So coordination has to change before any function is tuned.
- **The lookup is the GET**: 74 to 99% of its time, in the typical request and in the tail. The leader's round is less than a third of that. At 30,000/s a plain call takes
  about 2.5 ms and the round 2.3, which leaves over 5 ms. The likely causes, not separated here, are the gateway's queue of one lookup in flight for each shard, and
  the leader's fetch of blocks.
- **Each request depends on one particular machine, and one in ten is slow.** The hosts stole 0.6 cores from the median server, and 2.0 or more from a tenth. A GET cannot avoid
  its leader, nor a PUT any of its four disks. That the slowest requests were those of the slowest machines is an inference: a trace does not name the peer.
- **The load is not level.** 85 of 120 servers led no shard at 30,000/s, and the busiest had 3.4 times the mean packets. At the peak, the busiest leader had 190 runnable goroutines on average.
- **Garbage collection was a suspect for the GET tail, and is not its cause.** At most 9% of the slowest GETs overlapped a collection of their gateway.
- **Small batches waste the disks.** A written byte cost 10 to 23 bytes of device writes, where five copies need 5.

The order of work that follows: a read that no single node can delay, with fewer packets at the leader; an append that needs any two zones; level leaders; and only then CPU for each request.

## After the first changes

The second question for 120 machines: on one machine every proof of a read is limited by the same 24 cores, so it cannot choose between
[read rounds](../decisions/read-rounds.md) and views. Which is better when packets and stolen CPU set the latency, and where has the bottleneck moved?

The build is `b2b8305`: read rounds, level leaders, hedged and spaced writes, and [link windows](../decisions/scheduler.md), which small objects do not use. All three ran in turn on
the same machines, once each, without the step of 250,000/s. The hosts stole a mean of 0.47 to 0.70 cores from a server, least during the default's run, which favours it.

| Part of the job | Limit | `ec9f65f` | **`b2b8305`** | `b2b8305` with views | `b2b8305`: servers' time in Tyto, packets, stolen, idle | Disks busy |
|---|---|---|---|---|---|---|
| Write 3 million objects: half, 90% and all clients finished | 6 s | 29, 30, 35 s | 30, 31, 33 s | 29, 29, 33 s | Not recorded | |
| 30,000/s: GET p50, p99; PUT p50, p99 in ms | 5; 12 | 16, 86; 25, 116 | **12, 62; 22, 83** | 12, 86; 24, 122 | 13%, 18%, 14%, 55% | 26% |
| 60,000/s | The same | 23, 227; 38, 234 | **15, 86; 31, 115** | 14, 121; 33, 157 | 16%, 22%, 14%, 47% | 37% |
| 120,000/s, while shards split | The same | 37, 1,434; 65, 1,442 | **24, 162; 50, 201** | 19, 133; 47, 187 | 21%, 26%, 15%, 39% | 46% |
| Closed loop, requests/s | 900,000 | 209,000 | **265,200** | 301,100 | 29%, 32%, 12%, 28% | 57% |
| There: packets per request; the busiest server over the mean | 7.5; 1 | 11.4; 2.4 | 11.6; 1.35 | 10.0; 1.7 | | |
| Packets per request at 30,000/s; shards | | 28; 36 | 33; 72 | 26; 66 | | |
| `hot-key`: GET p50, p99 in ms. The overwrites fell behind in all | 5 | 94, 272 | 50, 168 | 31, 163 | 9%, 13%, 12%, 66% | 16% |
| Read back about 4.3 million keys: half, 90%, all | 7 s | 22, 23, 31 s | 17, 22, 25 s | 17, 18, 28 s | Not recorded | |

No step had an error or a wrong answer, and none was within the limits (43 ms for GET, 94 ms for PUT).

| Stage in the gateway: typical, slowest 1%, in ms | 30,000/s | Closed loop | `hot-key` | Views at 30,000/s |
|---|---|---|---|---|
| **GET** | 8.6, 62 | 43, 181 | 49, 162 | 6.2, 57 |
| Waiting for the lookup | 6.4, 37 | 35, 154 | 48, 159 | 2.2, 5.9 |
| Waiting for witnesses | | | | 2.1, 48 |
| Waiting for the bytes | 1.9, 23 | 6.7, 21 | 0.6, 1.6 | 1.6, 3.2 |
| **PUT** | 19, 83 | 77, 239 | 28, 87 | 16, 55 |
| Waiting for the append | 9.0, 50 | 40, 130 | 8.3, 43 | 6.7, 23 |
| Waiting for the commit | 9.8, 32 | 35, 92 | 19, 43 | 8.8, 31 |

### Why the last ones are last, and what stands in the way

- **The slowest gateways are now the slow machines themselves.** At 30,000/s the median gateway had a GET p99 of 31 ms, within the limit. The four slowest had 81 to 117 ms, had lost
  1.4 to 2.3 cores to their hosts, and led no shard. The generator sends them their full share, as a balancer that ignores latency does, so the servers cannot route around them.
- **The load is level, and the price is packets.** Twice the shards mean twice the rounds: 3.3 of the 6.8 calls per request at 30,000/s. The peak is 3.4 times below the limit. The servers handle 25,000 packets
  a second there, and the network's round trip rises with that count, although a quarter of the CPU time is idle.
- **The bytes still need a second call** in about 60% of the GETs (0.5 to 0.6 calls per request).
- **A lookup waits far longer than a call takes**: 35 ms at the peak, and 48 ms for `hot-key` on machines that are two thirds idle. The likely cause is the gateway's batching, not separated here.
- **The first load did not gain**: 3 million PUTs into a new bucket still take five times the limit.
- **Views give 14% more peak and a worse tail** at low rates, where a slow witness is 48 of the slowest requests' 57 ms. One run does not show the 15% that would pay for their cost in availability, so `quorum` stays the default.

Next to try: fewer shards with reads at followers (`--shard-split-load 20000 --roster-read-rate 2000`), a lookup that can avoid a slow leader, a hedge for witnesses, and a balancer that follows latency.

## After the second changes

The third question for 120 machines: 36 machines had a shorter tail with [more shards](on-36-machines.md), where 120 had suggested fewer. Which holds at the full size, and where is the time
now that leaders relay popular keys, return blocks and append bodies? And what do clients see when 40 machines are killed at once under load? One machine cannot answer that either:
there the survivors inherit the cores of the killed nodes.

The build is `b4db6f4`, run once, with ascending rates and steps of 21 s. **The hosts stole 0.81 to 0.89 cores from a server in the first three steps**, against about 0.55 in the run of `b2b8305`, so the latencies of the two
cannot be compared. The counts can. No step had an error or a wrong answer, and none was within the limits.

| Part of the job | Limit | Measured | Packets per request | Servers' time: Tyto, other kernel work, stolen, idle | Disks busy | With `--shard-split-load 2500` (0.52 to 0.66 cores stolen) |
|---|---|---|---|---|---|---|
| Write 3 million objects: half, 90% and all clients finished | 6 s | 32, 33, 35 s | | Not recorded | | Not recorded |
| 30,000/s: GET p50, p99; PUT p50, p99 in ms | 5; 12 | 18, 79; 36, 124 | 25 (was 33) | 13%, 15%, 22%, 50% | 27% | p99 54; 76, on 164 shards in place of 67 |
| 60,000/s | The same | 18, 112; 39, 193 | 20 | 16%, 19%, 22%, 43% | 39% | 86; 129 |
| 120,000/s | The same | 23, 153; 55, 248 | 15 | 20%, 24%, 20%, 36% | 49% | 130; 211 |
| 250,000/s offered | The same | Served, with a backlog of up to 4 s | 11.6 | 28%, 29%, 16%, 27% | 56% | 234,300/s served |
| Closed loop, requests/s | 900,000 | **286,600** (was 265,200) | 11.5 | 28%, 32%, 14%, 27% | 57% | 226,700, on 242 shards in place of 101 |
| `hot-key`, 105,000/s: GET p50, p99 | 5 | 28, 79 (was 50, 168). The overwrites now keep up | 7.6 | 12%, 15%, 14%, 59% | 27% | Not run |
| Read everything back: half, 90%, all | 7 s | 20, 21, 24 s | | Not recorded | | Not run |

| Stage in the gateway: typical, slowest 1%, in ms | 30,000/s | 120,000/s | Closed loop | `hot-key` |
|---|---|---|---|---|
| **GET** | 9.9, 45 | 19, 181 | 34, 183 | 22, 60 |
| Waiting for the lookup | 8.3, 33 | 17, 148 | 31, 164 | 22, 54 |
| Waiting for the bytes | 1.3, 11 | 1.8, 23 | 2.4, 14 | 0, 2.7 |
| **PUT** | 26, 108 | 50, 294 | 87, 278 | 25, 74 |
| Waiting for a leader that appends and commits | 19, 85 | 15, 12 | 1.5, 12 | |
| Waiting for the append; for the commit | 3.3, 19; 3.4, 3.4 | 20, 121; 15, 154 | 42, 98; 41, 158 | 8, 41; 16, 29 |

- **More shards are no gain here.** They cost a fifth of the peak. Their shorter tails came with less stolen CPU, so they are not established. The default for 120 servers stays.
- **The last ones are the machines without CPU.** In the three steps from 30,000/s, the four slowest gateways had a GET p99 of 147 to 468 ms, and all but one had lost over 1.7 cores. At 30,000/s the median gateway had 59 ms.
- **Lookups no longer share messages at this size:** 0.88 calls per request at every rate, against 0.23 at the peak of 36 machines. A gateway sends each of 100 leaders only about 20 lookups a second.
  So the packets per request stop falling at 11.5, and a server reaches the 16,000 packets a second at which its round trip rises at about 130,000 requests/s.
- **At the peak the network is the queue.** The median server handles 30,000 packets a second, and a plain read of an extent takes 11 ms in place of 2 to 3. A lookup is two such round trips and the wait for a round.
- **Probes for a new leader grow with the overload**, from 0.03 to 0.15 calls per request, although no leader failed.

**What stands in the way of 250,000/s within the limits** is therefore one call and one round for each GET, on machines where a packet costs 51 µs. A read with no message needs a lease. The [lease without a clock](../decisions/views.md)
gained 14% at the peak and lost in the tail, and was deleted.

### A zone is killed

The same build and machines, 1.5 million objects, 32,400 connections and 120,000 requests/s. After 19 s of a 60 s step, the 40 servers of one zone got SIGKILL within about 2 s.

| | Before | The next 3 s | Until the end |
|---|---|---|---|
| Requests/s, by second | 119,100 to 121,800 | 100,600, then 120,700 and more | 118,000 to 122,100 |
| GET p99 of each second, ms | 179 to 578 | 399 to 958 | 287 to 684 |
| Errors | 0 | 10,974 lost connections, all to killed servers | 0 |

There was no wrong answer, and all 2,135,194 keys were read back without the zone. The longest gap of the 72 probe keys was 951 ms and the median 453 ms; 29 exceeded the target of 500 ms.
The step ended before any rebuilding began, so it does not show repair.

## The final code, beside release 0.3

The last questions for 120 machines, written before the run:

1. Does the final code carry 445,000 requests/s and a hot manifest, and what does it gain over `5292a6e` at the full size? The three runs above had no release beside them, and the hosts' stolen
   CPU differs so much between clusters that only builds that alternate on the same machines can be compared. One machine cannot answer it: its gain of 2.4 times on 36 nodes mostly did not hold on 36 machines.
2. What do clients see while the copies of a lost zone are rebuilt? The zone kill above ended before any rebuilding. On one machine, repair and clients share one disk and no link.

Both are about the customer's 120 servers, and lookups stop sharing messages only at that size, so no smaller cluster answers them.

### Results

`a4bd7454` and `5292a6e` alternated on the same 156 machines, three runs each, each on a new cluster with 3 million objects. Steps took 16 s after a warm-up of 6 s, and the shards of the new build had settled in none.
The hosts stole a mean of 0.50 to 0.79 cores from a server, alike for both builds. No step had an error or a wrong answer, and **none was within the limits**. Cells list the runs in order.

| Part of the job | Limit | `a4bd7454` | `5292a6e` | `a4bd7454`: servers' time in Tyto, other kernel work, stolen, idle | Disks busy |
|---|---|---|---|---|---|
| Write 3 million objects: all clients finished after, s | 6 | 34; 27; 25 (half: 30; 24; 22) | 28; 29; 27 | Not recorded | |
| 30,000/s: GET p99, ms | 5 | 76; 55; 65 | 77; 150; 90 | 12%, 15%, 17%, 57% | 20% |
| PUT p99 | 12 | 105; 79; 97 | 105; 146; 133 | | |
| 120,000/s: GET p99 | 5 | 159; 103; 114 | 202; 249; 226 | 20%, 25%, 17%, 39% | 45% |
| PUT p99 | 12 | 262; 160; 169 | 277; 277; 340 | | |
| Closed loop, requests/s | 900,000 | 263,100; **290,100**; 294,900 | 197,700; **203,700**; 216,900 | 28%, 30%, 15%, 27% | 57% |
| There: CPU for a request, µs | 55 | 500; 457; 439 | 572; 550; 540 | | |
| There: packets for a request; the busiest server over the mean | 7.5; 1 | 10.7 to 11.1; 1.3 to 1.7 | 11.2 to 11.6; 2.1 to 2.8 | | |
| There: GET p99; PUT p99 | | 149 to 172; 258 to 344 | 225 to 285; 281 to 328 | | |
| `hot-key`, 105,000/s for 12 s: GET p99 | 5 | 86; 78; 119 | 194; 203; 192 | 11%, 15%, 16%, 57% | 29% |
| PUT p99 | 12 | 94; 97; **514** | 205; 201; 216 | | |
| Read back 3.7 million keys: all clients finished after, s | 6 | 21; 19; 19 (half: 16; 14; 15) | 23; 24; 21 | Not recorded | |

| Stage in the gateway, in the second run: typical, slowest 1%, in ms | 30,000/s | 120,000/s | Closed loop | `hot-key` |
|---|---|---|---|---|
| **GET** | 8.1, 94 | 12, 70 | 33, 165 | 20, 44 |
| Waiting for the lookup | 6.6, 72 | 10, 61 | 30, 133 | 19, 41 |
| Waiting for the bytes | 1.2, 22 | 1.0, 7.6 | 2.6, 23 | 0, 0.5 |
| **PUT** | 21, 98 | 38, 121 | 100, 325 | 25, 74 |
| Waiting for a leader that appends and commits | 19, 15 | 16, 93 | 3.1, 9.7 | |
| Waiting for the append; for the commit | 0.9, 48; 0.9, 31 | 11, 5.5; 10, 18 | 55, 220; 40, 88 | 11, 52; 14, 21 |

- **The peak is 1.42 times the release's, and 65% of the customer's 445,000/s.** At 120,000/s the GET p99 is half the release's. At 30,000/s the ranges almost touch.
- **The gain is not from fewer packets;** I attribute it to the level load. Packets for each request fell by only 4% at the peak, and rose by 7% at 120,000/s. The busiest server went from 2.2 times the mean to 1.5.
- **The last ones are still the machines without CPU.** At 30,000/s the median gateway had a GET p99 of 31 ms, within the limit. The slowest had 229 ms, had lost 2.5 of its 4 cores, and led no shard.
- **The first load did not gain,** although [two defects in spreading](failure-and-scale-targets.md#f2) were fixed.
- The PUT p99 of 514 ms in one run of `hot-key` is unexplained.

**What stands in the way** is unchanged: 0.89 lookups for each request, each with a call and a share of a round, on a network that costs more CPU than Tyto does. Only a lease removes them,
and it needs clocks or [costs availability](../decisions/views.md).

### A zone is killed and rebuilt

One run of `a4bd7454` with `--repair-grace-period 2s`, so that rebuilding began after about 19 s in place of 2 h. The cluster held 576 objects of 64 MiB and 1.5 million small ones. After 20 s of a step of 90 s at
120,000 requests/s, which is 41% of the peak, 40 servers got SIGKILL at one barrier (`--kill-zone-after 35`). Cells are the median of the seconds, with the lowest and highest.

| | Before | The second of the kill | Until rebuilding began | While rebuilding, 50 s |
|---|---|---|---|---|
| Requests/s | 119,900 | 104,500 | 120,000 | 119,900 (117,700 to 123,100) |
| GET p99, ms | 161 (110 to 219) | 618 | 253 (211 to 451) | 303 (209 to 1,036) |
| PUT p99, ms | 271 (190 to 565) | 856 | 508 (358 to 680) | 499 (348 to 1,810) |
| Errors | 0 | 10,917 lost connections, all to killed servers | 0 | 0 |
| Background traffic of the cluster, MB/s | | | 110 to 210 | 210 to 690 |

There was no wrong answer, and all 2,522,062 keys were read back without the zone. The longest gap of the 36 probe keys was 422 ms, and the median 337. The earlier kill, which took 2 s and had 72 probes, gave 951 ms.

Losing a third of the machines cost more latency than rebuilding did: the p99 ended at 1.9 times its earlier value, against a target of 1.5. **Repair was slow.** Each survivor received 3 to 9 MB/s under the load, and 30 MB/s
once the clients had stopped, when the rate was still rising. The run ended before the rebuilding did. At the loaded rate, 30 TB would take about a day.
