# The default coherence mode

**Problem.** Key leases save a round trip per hit, but add a holder table, invalidations, and a wait for dead gateways.
Batched validation might have been nearly as fast without any of that, and `quorum` would drop the clock assumption too.

**Method.** `mixed` small, 10,000 initial objects, 2,048 connections, nine nodes on 24 cores, commit `30e6acb`. The modes
alternated in each round, with `tyto fault slow-zone-links all --delay 1ms` in every second round. Steps lasted 5 s.
[docs/performance.md](../docs/performance.md#the-three-modes) has the command and the medians. All runs are below, with the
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
