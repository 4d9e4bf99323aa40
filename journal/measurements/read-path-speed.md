# The speed of the read path

## Problem

`mixed` small cost 125 to 165 µs of server CPU per request against a target of 110, and GET p99 was above
10 ms at 70% of the peak. The merged profile of nine nodes was flat: system calls 33%, allocation 8%, the
scheduler 5%, reads of extent files 5%, garbage collection 4%, Pebble reads for validations 3%, LIST pages 1%.

All figures are from nine nodes on 21 cores and the generator on 7, with steps of 4 to 8 s and 2,048
connections unless stated. Other work shared the machine: one binary gave between 130,000 and 155,000
requests/s, and one round ranged from 65,000 to 157,000. So the rate resolves only the sum of the changes,
and the evidence for each one is a counter or a share of the profile.

## Result

One binary with all five changes switched off and on, three alternating runs, closed loop:

| | requests/s | server CPU per request, µs | GET p99, ms |
|---|---|---|---|
| Off | 130,194; 122,881; 129,484 | 141, 139, 140 | 54, 53, 52 |
| On | 151,579; 155,662; 159,720 | 122, 118, 118 | 42, 40, 39 |

That is 20% more requests for 16% less CPU each. It misses the target of 220,000/s at 110 µs.

| change | its own effect | cost |
|---|---|---|
| Timer slack of 500 µs | The runtime's monitor thread: 7.7% of the CPU by default, 4.5% at 300 µs, 2.4% at 1 ms | A processor whose thread blocks in disk I/O is reassigned later; timers can be 0.5 ms later |
| `tyto dev` gives a node 2.5 times its share of the cores, not 1.5 | See the table below | About 9% more CPU per request at half load |
| Garbage may reach a quarter of `--cache-size`, if that exceeds 96 MiB | Marking fell from 4.2% to 2.9% of the profile | 160 MiB per node by default |
| A leader keeps the records that it read, with their stamps | Validated keys that read Pebble: 78% to 52%; their share of the profile: 3.4% to 2.1% | About 40 MB per node at most |
| Recent local appends are read without an RPC | 25% of the byte-cache misses need no RPC | None |

## The monitor thread does not appear in Go's profile

The profile accounted for 15.4 cores where the kernel counted 17.5. `perf` showed `nanosleep`, and `/proc`
attributed 8% of the CPU and 45% of the voluntary context switches to one thread per node, `sysmon`. It
sleeps 20 µs at a time for as long as it takes processors from threads in system calls, and a node always
has some thread in `fdatasync`. The runtime has no setting for it, but the kernel's timer slack lengthens
the sleep. `syscall.AllThreadsSyscall` reaches that thread only in a build without cgo, such as `make`'s.

The effect on a separate machine with few cores, where blocked threads hold a larger share of the
processors, is not measured.

## The tail of GET was at the shard leader

The first guess was cold disk reads. Logging every wait above 8 ms at 80,000 requests/s found 22,997
validations, 1,672 fetches and 9 disk reads. The gateway on one node had 442 slow validations and every
other about 2,800. That suggests that this node led the bucket's shard, and that it polled the network late,
since its own calls bypass the network. One run each, 1,024 connections:

| `GOMAXPROCS` | GET p99 at 80,000/s, ms | CPU there, µs | peak, requests/s | CPU there, µs |
|---|---|---|---|---|
| 4 (before) | 19.6 | 186 | 154,479 | 115 |
| 6 (chosen; 7 on 24 cores) | 10.8 | 202 | 167,234 | 112 |
| 8 | 9.6 | 212 | 172,458 | 112 |
| 12 | 28.3 | 197 | 146,697 | 125 |

## What failed

- **Huge pages for the heap** (`d025f28`, removed again). They should save page faults while the caches
  fill. With them the peak was 146,820 and 136,650/s at 126 and 134 µs; without, 160,308, 164,072 and
  155,307/s at 113 to 117 µs. Copying and clearing memory rose from 6% to 13% of the profile. The likely
  cause is that this virtual machine returns free 2 MiB blocks to its host, which must then fault them in.
- **Yielding before the RPC writer writes**, to form larger batches: 144,807, 133,611 and 166,227/s against
  146,820 and 136,650/s. That is within the noise, so it was not kept.

## Not tried in that round

- **A lease at the first read.** Lease hits are 57% before and after. Just-written keys and manifests, a fifth
  of the reads, cannot be leased, and a short run is full of each gateway's first reads. The second reads that
  this would save are 15% of the validated keys, and cheap. Each write to a key that was read once would
  wait for an invalidation.
- **A lower `--shard-split-load`.** It would spread the leader's work. Note that a key answered from the
  leader's record table no longer counts as load, so a shard that is only read splits later than before.
- **The event loop** of [http-server.md](../decisions/http-server.md) saves about 7 µs per hit near saturation.

## What limits the rate

CPU, in many small parts. In the last profile, which still had huge pages, system calls were 31%: 14 points
for the HTTP read and write, and 8 for RPC sockets, at about one write for every two requests. The scheduler
was 8% and allocation 7%. A quarter of the GETs miss the byte cache, because nine gateways each fill their
own. With 512 connections the closed loop is also limited by the latency of PUT; see
[write-path-speed.md](write-path-speed.md).

## A second round: four attempts, and no gain in the peak

`perf` of the 16 server cores of a machine at 100,000 requests/s, with each sample assigned to one stage:

| stage | share of the CPU |
|---|---|
| A cache hit's path: the socket calls, parsing, SigV4 and both caches | about 31% |
| Allocation, collection, page faults and stack growth | 15% |
| The RPC transport | about 15% |
| Storing, the journal and Pebble | 15% |
| Fetches and validations, without their RPCs | 13% |
| The scheduler and its monitor thread | 6% |

No function had more than 3.4%. A request allocated 10.7 KB in 25 objects, and half of those bytes were RPC payloads. I
expected 15% from the first and second rows below together. These are three alternating runs on a quiet machine, with
24 server cores, 50,000 objects and 2,048 connections; the first run of "before" was disturbed.

| | `max` for 6 s, requests/s | CPU, µs | GET p99 at 140,000/s, ms | CPU there, µs |
|---|---|---|---|---|
| Before (`d4ea077`) | 110,457; 186,588; 185,343 | 168, 116, 118 | 217, 17, 17 | 148, 144, 144 |
| Fewer allocations (`f91a36f`, kept) | 171,864; 182,309; 179,604 | 124, 118, 120 | | |
| Also profile-guided optimization | 171,607; 190,386; 181,817 | 124, 115, 119 | 18, 12, 17 | 143, 142, 143 |
| That, and a scheduler slice of 0.4 ms | | | 19, 17, 20 | 145, 144, 144 |
| That, with `GOMAXPROCS=4` instead | | | 28, 44, 67 | 129, 129, 127 |
| That, with `--shard-split-load 20000` instead | | | 15, 86, 79 | 143, 147, 146 |

- **Fewer allocations** is three changes. Recent appends are copied to a ring, so their receive buffers can be pooled. A range
  inside one block needs no stream, context or timer. And a read of an object under 400 ms old skips the fifth copy, which
  cannot have it yet. A request now allocates 7.1 KB. The peak did not move, presumably because a run of 8 s has few
  collections. With 256 MiB of cache, at 60,000 requests/s on 16 cores, four alternating runs had the same CPU per
  request, 231 µs [222-231] against 232 [217-235], and a lower GET p99: 15.2 ms [12.7-16.8] against 19.6 [18.0-20.1]. That
  tail is why they stay; I did not time the three apart. The cost is that a storage node allocates the whole ring, 64 MiB, at
  its first write.
- **Profile-guided optimization** gains 0 to 4%, inside the noise, and recompiles every dependency. It is not adopted.
- **A shorter slice** (`sched_setattr`) should have cut the wait for a core at each hop. It did nothing.
- **Fewer threads** save a tenth of the CPU, which shows what wake-ups and spinning cost, and double or triple the tail.
- **Earlier splits** gave a worse tail in two runs of three, probably because a split ends every lease.

One idea was rejected on paper. The leader could keep each record that it writes, and save about 2% in reads of Pebble. But a
write that finishes after a split has ended all stamps would get a new stamp for a key that is about to leave the shard,
and a current stamp is taken as proof that the key is in the range.

The CPU per request falls from about 490 µs at 23,000 requests/s to 130 at 160,000: below saturation most of it is
wake-ups, and they compete for cores with the next hop of other requests. That, more than any one stage, sets the highest
rate within the latency limits.

## A third round: the kernel's part

The profile is flat, yet every stage costs several times what its microbenchmark does: SigV4 takes 5 to 7 µs instead of 1. That
points at cold caches and TLBs, which nine processes on shared virtual cores cause. So these attempts changed how the threads are
placed and the memory is mapped. Commit `79e80a0` has every variant behind an `X_` variable, and `scripts/x.sh` to run them.

Both tables have 24 server cores, 20,000 objects, 2,048 connections and steps of 3 s. A cell lists the alternating rounds in order.
The first table omits its first round, in which the rate rose steadily from 61,000 to 194,000 whatever the variant.

| | `max`, thousands/s | CPU, µs | GET p99 at 125,000/s, ms | PUT p99 there, ms |
|---|---|---|---|---|
| Unchanged, twice a round | 179, 180, 204, 213 | 116, 115, 106, 102 | 16, 14, 7.5, 8.4 | 59, 46, 39, 46 |
| `d4ea077`, twice a round | 177, 204, 205, 206 | 115, 103, 105, 104 | 12, 6.8, 10, 7.6 | 47, 38, 45, 34 |
| Each node pinned to 4 cores | 187, 206 | 109, 99 | 9.5, 10 | 57, 49 |
| Pinned to 3 cores, `GOMAXPROCS=4` | 176, 178 | 101, 97 | 14, 9.0 | 74, 56 |
| Disk writes release their processor at once | 190, 201 | 114, 109 | 9.2, 7.2 | 49, 44 |
| That, with `GOMAXPROCS=4` | 180, 192 | 109, 105 | 8.6, 9.3 | 42, 47 |
| Timer slack of 100 µs | 190, 195 | 109, 109 | 9.7, 9.9 | 48, 42 |
| `SCHED_BATCH` | 216, 206 | 98, 102 | 6.6, 5.0 | 34, 30 |
| **Huge pages for the heap** | 206, 229 | 102, 94 | 6.8, 6.8 | 35, 27 |

| On another machine; all but the first row have `SCHED_BATCH` | `max`, thousands/s | CPU, µs | GET p99 at 150,000/s, ms |
|---|---|---|---|
| Unchanged, twice a round | 153, 181, 171, 173, 173, 181 | 125, 114, 124, 119, 122, 117 | 31, 13, 20, 18, 15, 12 |
| `SCHED_BATCH` alone, twice a round | 158, 179, 181, 159, 182, 178 | 121, 112, 116, 123, 112, 117 | 26, 19, 16, 21, 13, 12 |
| Huge pages for the code | 148, 179, 181 | 125, 115, 114 | 28, 16, 12 |
| Each zone pinned to 8 cores | 176, 168, 178 | 111, 121, 114 | 24, 15, 14 |
| `GOMAXPROCS=5` | 164, 161, 177 | 114, 119, 112 | 22, 20, 16 |
| One [event loop](../decisions/http-server.md#the-event-loop-on-the-main-job) | 149, 148, 179 | 121, 129, 113 | 36, 22, 20 |
| Three event loops | 170, 165, 189 | 117, 121, 111 | 15, 17, 7.2 |
| **Huge pages** for the code and for the heaps of servers and generator | 210, 212, 204 | 100, 99, 103 | 18, 13, 7.3 |

- **The suspected regression since `d4ea077` does not exist.** It was the difference between machines.
- **`SCHED_BATCH` was a wrong conclusion.** I had built it from the first table. With six runs, the second shows about 2% of CPU
  and no change in the tail, so it was dropped.
- **Huge pages are the one gain**, in all five rounds. They became `--huge-pages`. On the servers alone, in three more
  alternating runs, it saves 8% of the CPU and raises the peak by 4%: 187,000 [187,000-195,000] against 180,000 [173,000-186,000].
- Near 210,000 requests/s the generator uses 7.2 to 7.6 of its 8 cores, so it limits the measurement about as much as the servers do.

### Why huge pages are off by default

The first round had found them slower, and on the development machine they still are: 26,000 to 85,000 requests/s in the first
four steps of two runs, against 81,000 to 110,000. A program that only touches memory shows why.

| first touch on that virtual machine | seconds per GiB |
|---|---|
| Small pages that the guest has used before (the first 20 GiB) | 0.42 to 0.54 |
| Small pages beyond those | 10 to 17 |
| Huge pages | 4 to 13 |
| Huge pages that were freed a moment ago | 0.09 |

The host backs memory on first use, and takes large free blocks back. Huge pages always come from those blocks, and each stalls its
thread for 25 ms. At 40,000 requests/s with 256 MiB of cache, the GET p99 of the first step was 860 and 1,614 ms with them, against
22 and 29. In the later steps it was 12 to 23 ms against 17 to 29. A second of delay after each restart is worse than a tenth of
the CPU, and the server cannot tell which kind of machine it has: a probe would often get a page that was just freed.

The same cost probably explains why the first clusters on a new machine are slow, and much of what these notes call noise.

### What limits the rate

The 24 cores, at 100 to 120 µs a request, and then the generator's 8. Twenty times SeaweedFS without sync is 355,000 requests/s.
That needs 68 µs a request, where a cache hit alone costs about 50, and 1,700 MB/s from a disk that sustains 450.
