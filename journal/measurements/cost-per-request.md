# The cost of a request outside the read protocol

## Problem

On 36 nodes (N36: 24 server cores, disks in memory) `mixed` cost about 300 µs of CPU per request at its peak and 600 µs at 30,000
requests/s. A bare cluster with 1.2 calls per request costs 74 µs at its peak, and the target is 165. The profile is flat, so the plan was to remove
stages that every request pays for: hand-offs between goroutines, system calls, allocations and collections.

## Where the time went

`perf` of all nodes of `ec9f65f`, in percent of their CPU. The rows of the second group overlap those of the first.

| | peak | 30,000/s |
|---|---|---|
| HTTP connections, with S3 and the response's write (4 to 5) | 24 | 20 |
| RPC readers, with their inline handlers | 25 | 23 |
| RPC writers | 11 | 15 |
| Blocking handlers, mostly appends | 16 | 9 |
| The Go scheduler | 8 | 16 |
| *System calls* | 40 | 45 |
| *Of those, context switches and wake-up interrupts* | 11 | 21 |
| *Allocation* | 7 | 6 |
| *Page faults, while the caches filled* | 11 | under 3 |

A listing costs about 2% of the total, or 260 µs for a page. It was not worth a change, apart from [deleted keys](../bugs/listing-deleted-keys.md).

## Method

Two runs of one build differ by more than any of these changes. So the experiments switch a variant in all nodes of a running cluster every
230 ms, by the wall clock, and each node logs its CPU time, context switches, requests and GET latencies for each period. Those latencies start
when the gateway has read the request. Commit `cc58c12` has the switches and `scripts/xp.sh`.

## Each change by itself

Each row undoes one change, or adds one setting. This is N36 on `cc58c12`, summed over six clusters, of which the host disturbed two.

| | peak, requests/s | CPU there, µs | CPU at 33,000/s, µs | context switches there | GETs over 10 ms, per 100 requests |
|---|---|---|---|---|---|
| All changes | 70,500 | 324 | 609 | 3.9 | 24 |
| Ordinary system calls | 68,500 | 336 | 621 | 4.4 | 26 |
| A failing read after each message | 67,500 | 340 | 611 | 3.9 | 27 |
| No pooling of small appends | 69,700 | 328 | 615 | 3.9 | 26 |
| The first frame of a burst written by its sender | 72,800 | 312 | 611 | 4.0 | 23 |
| Timer slack of 1 ms | 69,700 | 323 | 609 | 3.9 | 23 |
| Timer slack of 2.5 ms | 72,800 | 314 | 605 | 3.5 | 22 |
| Slack of 3 ms for the monitor thread alone | 72,100 | 318 | 605 | 3.5 | 27 |
| `SCHED_BATCH` | 69,100 | 325 | 603 | 3.5 | 25 |
| That, 2.5 ms and direct writes | 70,200 | 323 | 592 | 3.2 | 17 |
| `GOMAXPROCS=3` | 67,000 | 347 | 646 | 5.2 | 23 |

The sums moved by up to 4% from one cluster to the next, so each of the first changes is near the noise: about 4%, 5% and 1% at the peak.
At 33,000/s the servers use 20 of 24 cores, and a saving becomes smaller batches and shorter queues, not idle time. Those runs had 23 to 33 shards, 4.2 to 6.4 socket writes
for each request, and a GET p99 of 18 to 57 ms. **So these changes reach neither 165 µs nor the latency limit.** In the periods in which
their gateway finished a collection, the count of slow GETs was 31 against 23.

The next table is of twelve nodes on three cores at 2,000 requests/s, for 45 s.

| | CPU per request, µs | context switches per request | GETs over 10 ms |
|---|---|---|---|
| All changes | 930 | 21.9 | 0.5% |
| Ordinary system calls | 974 | 25.1 | 1.0% |
| A failing read after each message | 932 | 21.6 | 0.4% |
| No pooling of small appends | 935 | 21.5 | 0.2% |
| Timer slack of 2.5 ms, not 0.5 | 883 | 17.1 | 0.2% |
| `SCHED_BATCH` | 916 | 18.2 | 0.5% |

Differences under 2% are noise. On N36, in three clusters with steps of 2.5 s, raw socket calls alone gave peaks of 59,100, 72,500 and 78,800/s. The steps
before and after them gave 55,400 and 63,700, 62,800 and 70,900, and 72,200 and 72,800.

**The timer slack** is the largest setting that remains: 5 to 10% in three small clusters, 1 to 3% in the first table, and a GET p50 of 4 to 6 ms in place of 6 to 9 on `ec9f65f` at 30,000/s. The monitor thread makes a quarter of
all context switches. But that thread is one for each node, so on a machine of its own it costs about 2% of one core, and a larger slack delays the timers of read rounds
and the release of a processor that waits for a slow disk. It would improve the benchmark and no deployment, so it stays at 0.5 ms. The same holds for `SCHED_BATCH`.

## What was kept

- **Raw system calls** (`internal/socketio`, and the clock). The first ordinary call after an idle period wakes the runtime's monitor thread, which
  sleeps twice before it is idle again. An earlier attempt changed only the HTTP calls and found nothing, since RPC and the clock still woke it.
- **One read for each RPC message.** The reader stays inside one `RawConn.Read`, and `TCP_INQ` tells it that the socket is drained. A short read
  alone would miss a FIN that arrives with the data.
- **Pooled payloads for small appends.** RPC payloads were 10.5 KB of about 20 KB that a request allocated; appends are about 4 KB of them.
- **Reused workers** for reads of extent files, and one `stat` less for each append. Before, stack growth and goroutine starts had 2% of the profile
  and the directory check 1.5%. Their gain was not timed.
- **Records are decoded for the cache only at their second read.** A collection costs 170 ns for each live object, and a cached record was ten objects.
  `BenchmarkCollectionWithFullRecordCache`: 29, 31 and 48 ms with 703,000 objects and 65 MiB before; 16, 20 and 22 ms with 297,000 and 31 MiB after.
  On nine nodes on three cores, 17% of the GETs took over 10 ms in the periods in which their gateway finished a collection, and 3.8% in the others.
  In runs of 25 s the cache is far from full, and the collector's share of the profile, about 3%, did not fall.

## What failed

- **Writing on the sender in place of the writer goroutine.** I expected 5%, as the writers have 15% of the profile. But nearly all of that is the
  write itself. A node that wakes for a message nearly always readies some goroutine, and the runtime then wakes a second thread whether it readies one or nine.
  On twelve nodes on three cores, writing the first frame of a burst directly changed the CPU per request by +2%, -4%, +1% and -2%, and writing every frame by +3% and +1%.
  On N36 it gave -4% at the peak and nothing at 33,000/s. It writes under its caller's mutex, so it was not adopted on that evidence (`68fdf72`).
- **`GOMAXPROCS=1`** bounds what any removal of hand-offs can gain: 10 to 14% at 30,000/s. It also saturates the leaders: the GET p99 rose from 28-35 ms to 55-82, and the peak fell by a fifth.
- **A timer slack of 20 µs**, on the guess that a thread that steals work sleeps too long with its processor: the GET p50 at 30,000/s rose from 7-8 ms to 9-12.
- **Rarer collections** (1 GiB of garbage): the page faults of the larger heap raised the CPU at the peak by a third.
- **Releasing the processor before a disk write** (`runtime.entersyscallblock`), on a real disk: 4% more CPU and a longer tail. That disk answers in about 0.1 ms.
- **Collapsing the heap into huge pages in a running node** saved 6% (six nodes against six others, then all). Single calls took 29 ms, which is the stall that keeps
  [`--huge-pages`](read-path-speed.md#why-huge-pages-are-off-by-default) off by default.

## What stands in the way

The number of messages. Below saturation, CPU follows socket writes at 75 to 100 µs each, all included, and there is about one context switch for each
even with one thread. With 36 processes on 24 cores, each activation starts with cold caches: SigV4 takes several times its microbenchmark, and so does everything else.
At the peak the same messages share activations, and no function outside the kernel has over 4%.

These were estimated from the profile and not built: a record layer in place of `crypto/tls` on shared connections (3%, for a second wire format), reading
`CLOCK_BOOTTIME` without a system call (1%), and the 130 small allocations of a request, of which no site has more than four (malloc is 6%).
