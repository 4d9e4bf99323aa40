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
