# The default coherence mode

**Problem.** Key leases save a round trip per hit, but add a holder table, invalidations, and a wait for dead gateways.
Batched validation might have been nearly as fast without any of that, and `quorum` would drop the clock assumption too.

**Method.** `mixed` small, 10,000 initial objects, 2,048 connections, nine nodes on 24 cores, commit `30e6acb`. The modes
alternated in each round, with `tyto fault slow-zone-links all --delay 1ms` in every second round. Steps lasted 5 s.
[The last section](#the-command-and-the-medians) has the command and the medians. All runs are below, with the
seconds that the virtual CPUs waited for the host in that round.

| zone round trip | host wait | `max` requests/s: lease, validate, quorum | GET p50 in ms at 60,000/s | GET p99 |
|---|---|---|---|---|
| 0 | 10 | 196k, 157k, 133k | 0.46, 1.2, 5.0 | 6.3, 12, 32 |
| 0 | 97 | 176k, 112k, 117k | 0.49, 1.8, 3.6 | 7.0, 20, 22 |
| 0 | 444 | 149k, 125k, 122k | 1.0, 2.4, 5.3 | 12, 21, 26 |
| 2 ms | 1 | 193k, 154k, 126k | 0.44, 3.6, 9.1 | 8.6, 17, 24 |
| 2 ms | 197 | 61k, 139k, 115k | 0.82, 19, 9.9 | 26, 135, 33 |
| 2 ms | 221 | 160k, 118k, 94k | 0.87, 4.9, 12 | 14, 25, 39 |

**Choice.** `lease`. In the two quiet rounds it has 25% more throughput than `validate` and about 50% more than `quorum`. Its
median GET does not notice the zone delay, and its GET latency is lowest in every round. Its 61k run is in a round with much
host wait; the wait is known only per round, so that cause is likely but not shown.

**Cost.** At most 94 of 70,000 or more write batches waited for an invalidation. In the quiet round with delay, PUT p99 at
60,000/s was 43 ms with leases, 38 ms with `validate` and 32 ms with `quorum`. Those few batches cannot explain the order, and
its cause is not known. A dead gateway delays writes to its leased keys by up to 800 ms; `validate` exists for operators who
cannot accept that.

**Other findings.**

- Only 64 to 66% of the reads are hits. A tenth of the reads go to manifests that change too often, a tenth are the first read
  of a new file, and a run of 14 s spends many reads on warming nine caches.
- With `validate`, stamps answer over 70% of the validated keys without Pebble. With leases, the keys that remain are mostly new
  or changed, and 70% of them read Pebble. A record cache on the leader could serve those; it is not built.
- A leased hit allocates nothing. In `BenchmarkLeasedHit` on a busy machine, 30% of the CPU went to reading `CLOCK_BOOTTIME`,
  which is a real system call from Go, and 27% to the cache lookup.
- Larger data sets, and a grant on the first read instead of the second, were not measured.

## The command and the medians

```sh
GENERATOR=scripts/bench-scenario.sh ZONE_DELAY=1ms scripts/bench.sh "bin/tyto --coherence "{lease,validate,quorum} -- \
  --objects 10000 --connections 2048 --rate max,60000 --duration 5s --read-back=false
```

| round trip added between zones | mode | `max` requests/s | CPU per request | GET p50 at 60,000/s | GET p99 | PUT p99 |
|---|---|---|---|---|---|---|
| none | `lease` | 176,394 [149,355-196,076] | 105 µs | 0.5 ms [0.5-1.0] | 7 ms [6-12] | 30 ms [30-56] |
| | `validate` | 125,116 [112,172-157,411] | 125 µs | 1.8 ms [1.2-2.4] | 20 ms [12-21] | 46 ms [32-46] |
| | `quorum` | 121,636 [117,385-132,525] | 130 µs | 5.0 ms [3.6-5.3] | 26 ms [22-32] | 38 ms [33-50] |
| 2 ms | `lease` | 160,345 [61,317-193,473] | 104 µs | 0.8 ms [0.4-0.9] | 14 ms [9-26] | 66 ms [43-129] |
| | `validate` | 138,913 [117,712-153,509] | 117 µs | 4.9 ms [3.6-19] | 25 ms [17-135] | 60 ms [38-231] |
| | `quorum` | 114,739 [94,462-125,769] | 136 µs | 9.9 ms [9.1-12] | 33 ms [24-39] | 46 ms [32-61] |

No run had an error or a wrong answer. In `lease` mode, 64 to 66% of the reads sent no message.
