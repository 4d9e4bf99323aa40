# Shedding overload

The product has the [third version](#third-version-windows-that-follow-the-latency). The sections before it describe the slots that it replaced.

## Problem

At three times its peak rate the cluster should answer 503 SlowDown, keep 80% of its throughput and hold
no election. Two other requirements pull against that. A failover stalls requests for up to 1.5 s and must
cause no error, although it looks like overload to a counter. And slow clients, or a shard without a
majority, must not keep other requests out.

HTTP/1.1 has one request in flight per connection, so with few connections the excess queues in the client
and the server never sees it. `scripts/bench-overload.sh` therefore uses 18,000 connections.

## Options

1. **A fixed limit on requests in progress.** A low one refuses requests in every failover. A high one
   (16,384 is kept, to bound memory) is never reached.
2. **Refusing at once.** Not built. A refusal costs about 20 µs of a request's 110, so with two refusals per
   served request a client without backoff would leave about half of the throughput.
3. **Scheduler delay as the signal.** Not built: it does not see a saturated disk or shard leader.
4. **Slots that are enforced only after two seconds of excess demand** (chosen), with a queue that turns
   last-in, first-out when it is behind. A request is refused after 400 ms in the queue, which limits
   refusals to 2.5 a second per connection. A slot expires, so stalled requests do not hold it.

`admission_test.go` runs each case in virtual time, and fails without the delay, the expiry or the order.

## Measurements

`mixed` small, nine nodes on 24 cores of an otherwise idle machine, three alternating runs, on `f90f67c`:

| | peak (2,048 connections) | served at 3× (18,000) | SlowDown | elections |
|---|---|---|---|---|
| no slots | 84k, 151k, 152k | 106k, 100k, 98k | 0 | 0 |
| slots that expire after 125 to 250 ms | 136k, 141k, 152k | 77k, 97k, 96k | 0 | 0 |

(The host took much CPU from the first run.) **The first version did nothing.** Throughput fell to about 65%
with or without it, and three of the six runs had 4 to 23 timeouts. One run at each connection count, with
450,000 requests a second offered, showed why:

| connections | served | GETs in progress per node | PUTs in progress per node |
|---|---|---|---|
| 2,048 | 146k | 100 | 105 |
| 8,000 | 180k | 365 | 360 |
| 18,000 | 106k (12% host steal) | 700 | 1,500 |

The 512 slots are near the best concurrency, but at 1,500 a PUT took over a second. Every slot expired long
before its request ended, so expiry admitted 2,700 PUTs a second to a node that completed 1,100. A slot's
lifetime has to exceed the latency with all slots in use. Writes now hold theirs for one to two seconds,
and streamed uploads and long copies give theirs up at once.

That version has been measured only on a machine that other work was saturating, with `GOMAXPROCS=2` and
`--cache-size 256MiB`, for 5 s a step. The figures show the mechanism, not the capacity:

| connections | peak | served at 3× | SlowDown | other errors | elections | resident, nine nodes |
|---|---|---|---|---|---|---|
| 12,000 | 99k | 126k | 1,978 | 0 | 0 | 4.2 to 5.7 GiB |
| 18,000 | 97k | 86k | 114,692 | 0 | 0 | 4.1 to 6.1 GiB |
| 18,000 | 102k | 102k | 105,119 | 0 | 0 | 4.3 to 6.2 GiB |

## Second version

On machines of 8 cores (servers on 6) the version above kept 64 to 99% of the peak in 12 runs, and three of them had no SlowDown.
With the servers on 4 cores it collapsed: 28 to 78% of the peak, thousands of 503 ServiceUnavailable, and leaders that lost
their majority. Round trips between nodes took 100 to 600 ms, so leases lapsed and almost every read was validated.

| change | reason | result |
|---|---|---|
| Time above the slots, less time below, decides; reads and writes count together | One dip in demand ended the control for two seconds. Demand dips often, because requests also wait in sockets. | On 4 cores, 88% instead of 59% (one pair). Last-in, first-out after 10 ms instead of 50 came with it. |
| 64 or 32 slots a thread (rejected) | Shorter queues inside the node. | 30 to 57% on 4 cores. The refusals, about 30,000 a second, took the CPU. |
| Refusals are delayed until there is one for eight admissions | Option 2 guessed a fifth of a request's cost for a refusal. Its system calls make it up to half. | About 2,000 refusals a second on 4 cores, and 68 to 79% of the peak. On 6 cores, 82 to 105% in four runs. |

On nine machines with 54,000 connections, the previous release kept 84 to 129%, refused 487 to 23,371 requests, and let 43
time out. This version kept 94 to 111%, refused 48,250 to 99,211, and let none time out. Its PUT rate was lower under
overload: 84 to 92% of the peak's, against 88 to 115%. Both peaked at about 2.1 GiB a node. On 22 cores the previous
release kept 107 and 110%, but refused nothing. [release-measurements.md](../measurements/release-measurements.md#overload) has the later runs.

The script at first counted an election in some runs of both versions. The likely cause is the controller, which balances leaders from five seconds after
its own election. The script now waits for that, and 17 further runs had none. The three runs just before that change, on 6 cores, kept 90, 79 and 69%.

## On 32 quiet cores

With the nodes on 24 cores, the cluster kept 90 to 136% of its peak but refused nothing in six of seven runs. The first guess
was too few connections. With 36,000 and 54,000, two of three runs still refused nothing, and they kept 73 to 94% on a host that
took more CPU. The generator was the limit: it used over 7 of its 8 cores and the nodes 20 to 22 of 24. The script now gives it
half of the cores, and then every run refuses requests.

Some runs counted an election. The logs showed a split by load and, a second later, a transfer by the controller. The script
reports those apart, and still counts handovers by slow leaders, which [found a regression](slow-nodes.md).

With full caches, the heap's goal levelled off at 1.6 GiB after about 45 s of overload. The resident size still rose by about
1.5 MiB a second at 70 s, to 1,733 MiB of a budget of 2,042. The runtime's memory limit was not set: the budget depends on
the connections and on large bodies, so a fixed limit is either never reached or can fall below the live heap, where the
collector would take up to half of the CPU. The script checks the budget instead.

Three attempts on 6 cores failed:

| change | served under overload |
|---|---|
| none | 29,800 to 31,500 requests/s (three runs) |
| Half of the slots, with the same threshold for overload | 26,500 to 27,200, with ten times the refusals. A first single run had suggested a gain. |
| A quarter of the slots | 21,800 to 33,300 |
| One refusal for 32 admissions instead of 8 | 28,000 against 30,400 (one run), and no refusal within the step |

## ServiceUnavailable in a long overload

One run of 70 s had 2,731 `503 ServiceUnavailable` besides its SlowDown. The guess was the virtual disk's slow state after 13 GB.
That was wrong: four runs that each wrote over 30 GB, at about 400 MB/s, had none.

The cause is the first use of memory. A process touched memory until one GiB took over 3 s instead of 0.8, and held it, so that the
cluster had to grow into pages that the hypervisor had not backed. Three such runs had 1,505, 3,654 and 19,318 of these errors. In
the three runs between them, that process had touched 30 GiB and released it, and they had none. During the errors of the first, 44% of
the nodes' cores were in the kernel's `post_alloc_hook`, which clears a new page. Its log had only PUTs whose commit had reached its
deadline, and no leader lost its majority. Unit tests ran on other cores during the last four runs.

The server was not changed. A 503 at the deadline is its documented answer when nodes stall. Touching the caches at start would move
the stall to the start, at up to 12 s per GiB, and make each of nine development nodes take its whole budget.

## Limits of the slots

- The slots follow `GOMAXPROCS`. Where a node gets a fraction of those threads' time, they admitted too much. They now
  [shrink there](../bugs/overload-with-too-little-cpu.md).
- A cache hit never waits, so a load of nothing but hits queues in Go's scheduler, ahead of the slots. It
  is slowed down, not refused.
- Writes to a shard without a majority would fill 512 slots at about 340 a second, so the metadata client
  refuses most of them at once; see [the review](../reviews/review-data-path.md).
- Most of the offered excess stayed in the generator, as unsent requests.

## Third version: windows that follow the latency

### Problem

On 120 machines the slots fail in both directions.

- At 445,000 requests/s a healthy gateway has 300 to 700 requests in progress, and one that has lost 2.5 of its 4 cores has a p50 of 160 to 260 ms and a p99 of 1 to 1.5 s.
  That is above the 512 slots, and no request may be refused there.
- In an overload, requests queued for seconds and got `ServiceUnavailable`. They wait in tunnels and on other nodes, which the scheduler's delay does not show.
  And **no limit on a whole gateway can prevent it:** if one leader is the bottleneck, the slots of all gateways end up waiting for it. By arithmetic, 120 × 512 requests are 12 s of a leader that serves 5,000 a second.

### Design

A `loadWindow` limits the cost in progress, and sets that limit from the latency as FAST TCP does: for each request, by a share of `target / latency − 1`, plus a constant headroom.
The headroom is the floor, and makes the gateways of one bottleneck converge to equal shares without messages. A node has one window for all requests and one for each shard and access key.
[The manual](../../docs/s3-api.md#overload) has the values. There is no queue, no expiry and no probe of the scheduler.

| Question | Answer | Why not otherwise |
|---|---|---|
| When is it an overload? | Most requests were slow in four intervals in a row, and the load did not fall by 5% | The requests behind a stall end in one or two intervals, and the backlog after it shrinks. A mean would follow the tail. |
| And a slow disk with few clients? | Nothing is refused below 128 requests a thread | A refusal would shorten no queue. It also keeps the mutex off the usual path. |
| A slow shard with most of the traffic? | The node's window skips shards that are fast | Its median would otherwise be that shard's. |
| The target | 400 ms for reads | 250 ms was the first value. It was too close to the slow machines above, and batching makes a longer queue cheaper to serve. |
| Refuse at once? | Up to one for four served, then after up to 1 s | See below. |

**Refusing the whole excess at once cannot keep 90% of the peak on those machines.** By arithmetic, a refusal costs about 175 µs with its three packets, and a served request 650 to 880.
At twice the peak, the refusals leave 65 to 75% of it. One refusal for four served costs 5 to 7%. The rest of the excess then waits in the client, for a free connection.

### What failed

- **One window for each shard, shared by the access keys.** In the model, bulk deletions of one key made it refuse a third of another key's small requests.
- **Measuring only the requests that arrive at a busy node.** Where requests share the CPU equally, the ones that began the overload are the only ones that end. The model never began to refuse.
- **Releasing the reserve while a body is read.** Every PUT then passed through the reserve: on real processes, 1,267 writes were in progress under a limit of 67, and 100 to 650 got `ServiceUnavailable`. The model had no bodies, and now has.
- **Requiring that the latency falls too, to call a backlog shrinking.** After a stall the requests resume in random order, so the latency first rises, and the model refused requests.

### Measurements

Nine nodes on three cores and the generator on one, disks in memory, on a machine with a load of 60 to 100, so only the errors mean much. 60,000 requests/s were offered for 15 s, with no warm-up.

| Connections | Version | Served a second | `SlowDown` | Other errors | Answers from the sending: p50, p99 in ms | `SlowDown`: p50 in ms |
|---|---|---|---|---|---|---|
| 4,000 | Slots | 18,100 | 669 | 0 | 198, 518 | 774 |
| 4,000 | Windows | 19,300 | 0 | 0 | 182, 553 | |
| 18,000 | Slots | 15,100 | 49,225 | 0 | 279, 1,352 | 4,047 |
| 18,000 | Windows, two runs with the last failed attempt and one without | 17,400; 15,200; 17,300 | 44,825; 95,420; 39,669 | 0 | 811 to 844, 2,163 to 2,474 | 287 to 352 |

No run had an election. The answers are slower than with the slots, which parked the refused connections for 4 s. The times include the wait for the generator's one saturated core.

### On one core

The scenario of [too little CPU](../bugs/overload-with-too-little-cpu.md), from its first second: nine nodes on one core, `--mix 1:1:0`, 18,000 connections that all start at once. The first windows **never recovered**,
and served nothing for 18 s, where the slots served requests without `ServiceUnavailable` from the 12th second. There were three causes.

| Cause | Change |
|---|---|
| The delay of a refusal followed the number that were waiting, by Little's law. That stays at 0 unless two overlap, and on one core none did. | Refusals take turns in a schedule |
| The quick failures of a shard in an outage were not delayed, and 9,000 a second of them took the core | Every 503 of an admitted request takes its turn |
| The failures lowered the load, which looked like a shrinking backlog. A limit then ended 2 s after its last refusal, before the delayed clients returned all at once. | Failures start a limit at once, and it lasts 5 s |

Two runs then had their last `ServiceUnavailable` in the 10th and the 19th second, and served 1,700 and 3,300 requests a second in the last three. Beside them, the slots had their last in the 20th, and served 1,300.

### On 120 machines

One run of the first windows, with 360,000 connections and a new partition. Only writes were refused.

| Offered | Served | `SlowDown` | `ServiceUnavailable` | GET p99 in ms |
|---|---|---|---|---|
| 120,000/s | 120,300 | 0 | 0 | 146 |
| 445,000/s, at once | 446,000 | **417**, from three slow machines | 0 | 557 |
| 1,000,000/s for 20 s | 909,400 | 593,697 | **760**, all in the 5th to 9th second | 1,573 for all types, from the sending |
| 120,000/s, from its 10th second | 120,200 | 0 | 0 | 97 |

The one trigger was both too early and too late. While the partition split, PUTs on slow machines took over a second for a few seconds, and recovered. In the overload, the backlog was already too long when four intervals
of slow PUTs had ended. The latency does not tell these apart, but the backlog does: the load divided by the rate of service is the wait of the next request.
So the node's limit now begins as soon as that exceeds 2.5 s, and by the latency alone only after 6 s. The rate is the highest of the last five seconds, which a stall does not lower.

That rule first [refused a burst during a failover](../bugs/failover-refuses-a-burst.md), so it now also needs three slow intervals.

### At twice the peak

One run on 120 machines at `32b899ac`, before that correction. The bucket had only 26 shards when the load jumped.

| Offered | Served | `SlowDown` | `ServiceUnavailable` | p99 in ms |
|---|---|---|---|---|
| 120,000/s | 120,000 | 0 | 0 | GET 110 |
| 850,000/s for 8 s, at once | 809,100 | 167,643 | **44,601** | Answers 2,507, from the sending |
| 1,700,000/s for 22 s | 858,300 | 548,368 | **18,827** | Answers 1,786 and `SlowDown` 1,204, from the sending |
| 120,000/s afterwards | 120,000 | 0 | 0 | GET 79 |

That is 94% of the earlier run's 909,400/s, and the latency returned. Nearly all of the excess stayed in the generators, unsent. **The errors missed the target.** Most of the logged ones name one leader, in two episodes of about 5 s,
on all 120 gateways. The requests that fail are admitted in the first two seconds of such an episode, when a gateway cannot tell it from a failover, in which it must refuse nothing.
Only the leader knows the difference, and it does not shed lookups. That is the next thing to build.

Until then, a gateway that is shedding answers such a request with `SlowDown`. **That changes the code, and not the wait:** the request still takes up to 4.5 s, and the log still has its cause.

[A later run](../measurements/main-job-on-120-machines.md#run-6-the-final-code-1d434084-beside-release-04) with these changes served 919,000/s of 1,700,000, and had no error but `SlowDown`. It did not repeat the jump from 120,000/s.

### Limits of the windows

- A burst that arrives before any request has ended is admitted whole, up to 16,384 requests. If it is more than 4.5 s of work, the rest reaches its deadline.
- The time that a request waits unread in its socket is not measured. A load of cache hits is therefore slowed down, not refused.
- One overloaded shard is not limited while each gateway has under 128 requests a thread in progress.
- A listing counts against the shard of its prefix, and DeleteObjects against the first shard of its bucket.
- Disks whose own latency is above the target, under more than 128 requests a thread, get the floor: a quarter of that number.
