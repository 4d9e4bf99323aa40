# Scale-out to 120 machines

[Performance](../../docs/performance.md#separate-machines) describes the machines, and [release-measurements.md](release-measurements.md#separate-machines) has the final runs. Every figure here is
from one run. The versions were not timed alternately, and the machines differ by a factor of 2.

## The problem

`mixed` small on 120 servers, with 16,200 connections, reached 210,000 requests/s after 45 s. The mean
server used 1.8 of its 4 cores. Three shard leaders used 3.4 and answered 10,000 to 13,000 validation
messages a second each, with 2.5 keys per message. The bucket had split twice.

The split threshold of 60,000 key accesses a second was an estimate from nine nodes on one machine, where
many keys share a message. A leader with 120 gateways saturated at about that threshold, so it seldom
crossed it.

## Changes

| Run | Change | Closed loop, steps of 10 s, in thousands of requests/s |
|---|---|---|
| 1 | Balancing moves one shard for every six nodes at once | 120, 163, 210 |
| 2 | The threshold falls with the number of nodes to 10,000; the interval is 1 s instead of 3; hot shards are balanced apart | 145, 239, 374, 420, 448 |
| 3 | None: a second bucket on the same cluster | 114, 120, 132, 120, 120, 105, 114 |
| 4 | A hot shard splits although followers lag | 139, 185, 280, 352, 391, 417, 433 |
| 5 | 32,400 connections, and the changes of [read-path-speed.md](read-path-speed.md) | 290, 307, 358, 551, 591, 635, 637 |

The three changes of run 2, and the two of run 5, were not measured apart. Only one threshold was tried. A
lower one gives more Raft groups: in run 2, 61 shards already sent 96,000 Raft envelopes a second, with 5.7
commands per entry.

**Run 3 was a failure that run 2 had hidden.** The new bucket's shard was led by one of the slowest
machines, and did not split for 150 s. A split by load required all eight followers to be current. The
leader was saturated, and its round trips took 76 ms at p99; `tyto status` had shown hot shards with seven or
eight live voters in run 2. The condition is the likely cause, though no log names it. The journal's own
condition, five current followers, is now the only one, and no later run stalled. My other guess was a
bucket marker that dominated the key sample, but markers are not read through the sampled table.

**A cluster with more shards than nodes never split by load.** I found this by reading. The rule was meant to
keep batches large, but ten billion objects need 1,500 shards, so no hot range would ever have split. Without
the rule, the threshold bounds the number of hot shards. Equal totals then say little about load, so leaders
report whether a shard is hot, and the planner balances the two classes apart. The controller remembers the
flag for a minute, because a new leader has no measurement yet.

**Balancing.** One move per 1.2 s was not run at this size: 40 shards need about 370 moves, or 7 minutes. The
planner's test now needs under 30 rounds. Growing from 12 to 120 machines was balanced in about 25 s.

## Wrong guesses about the limit

- **The clients' links, at about 100 MB/s.** Each client received 92 MB/s at the 12-machine peak, which looked
  like a cap. One TCP stream carries 170 MB/s, and one machine received 397 MB/s from four.
- **CPU.** The mean server never used more than 2.9 of 4 cores, of which Tyto had less than half.

Plain TCP exchanges showed the limit: the round trip grows from 2.6 to 19 ms between 13,000 and 37,000 packets
a second per machine. The first attempt at that measurement was void, because the machines started in two
groups and the later group counted closed connections as fast replies.

## What still misses

The rate per node is 66% of that on 12 machines, and 445,000 requests/s is outside the latency limits. In run 2,
at 400,000 requests/s, almost nothing shared a message:

| per second | messages | items |
|---|---|---|
| validations | 143,000 | 146,000 keys |
| commits | 36,000 | 36,000 commands |
| reads of bytes from other nodes | 106,000 | 29% of the GETs |

Each gateway sees 1/120 of the traffic and talks to 50 leaders. Waiting to fill a message would need tens of
milliseconds. Routing each key to one gateway per zone would raise the hit rates, at the cost of a hop; it
was not tried.

A PUT also waits for the append in flight before its own starts. A lane made 22 appends a second in run 2,
so that wait is a large part of the PUT latency on this network. Several appends in flight were not tried.

## Placement by free space

Nodes held 3.5 to 7.2 GB after one load, and a new disk got no more than a nearly full one. The map now has
each disk's available bytes, updated at most every 30 s and only after a change of a sixteenth. Ties in the
ranking are drawn in proportion to them, and the fifth copy leaves the gateway's own disk if that has under
half of the mean. A unit test checks the proportions; the effect on a real cluster was not measured. With
three nodes in a zone it is weak, because standbys must avoid each node in turn. [rebalancing.md](../decisions/rebalancing.md) moves old extents.

## Idle cost at 1,000 nodes

| simulated | CPU per node | root leader sends |
|---|---|---|
| before | 11.1 ms/s | 3,318 messages/s, 1.03 MB/s |
| after | 3.5 ms/s | 2,637 messages/s, 133 KB/s |

The runs were on different machines: 120 nodes took 3.5 ms/s on the first and 2.3 on the second. The allocator
had 24% of the first profile, because it ranked every disk on each change of the map. It now skips a pair
of zones whose standbys are complete and healthy. The first run was probably also still balancing.

The pings that find a slow leader later added 20 to 30 messages a second to each node: on 120 nodes, 35 became 63,
and 2.5 ms/s of CPU became 5.0, in two side-by-side runs. That cost does not grow with the cluster.

## 120 processes on one machine

The first attempt failed with "address already in use": that machine's ephemeral ports start at 16,384, inside
the range that the tests choose from. A network namespace with the default range avoids it. `test/promises`
then needed over 260 MiB for each of 121 processes, on a machine with 32 GiB.

The next attempts had 22 vCPUs and 125 GiB:

| Run | Disks | Code | Result |
|---|---|---|---|
| 1 | One virtual disk; the host took 15 to 50% of the CPU | Unchanged | Collapsed in the first episode: load average 1,500, a mean log sync of 170 ms, 806 elections, and a request to inject a fault timed out |
| 2 | In memory; the host took none | Fewer probes and retries | Passed in 221 s, with up to 56 GiB |
| 3 | The same | Also smaller delayed writes, and a test with one more episode | Passed in 171 s, with up to 31 GiB |

I had expected the idle cost or the 50,000 connections. In run 2's slowest phase, TLS handshakes were 11% of the
profile. Run 1 lacked CPU and disk, and it showed two faults of Tyto's own:

- **Probes and retries grew with the slowness.** [leader-discovery.md](../decisions/leader-discovery.md) has the figures. Runs 1
  and 2 differ in three ways, so they do not show how much this fix contributed.
- **An injected delay kept a pooled buffer of at least 136 KiB for each write,** which was 80% of the heap during a
  one-way partition. That probably caused the earlier lack of memory.

Three other tests failed at 120 nodes because their scenarios need nine, such as a node that votes in every shard.
They now set that size. One start failed because a cluster locked only its first 30 ports.

## The five tests that set nine nodes

Each was rewritten for any size, with its targets chosen from the voters of one shard, and run on 30 nodes. The
variants were not kept, because on nine nodes they check less than the originals.

| Test | What needs nine nodes | The variant |
|---|---|---|
| Crash with the loss of a zone and a journal disk | Every request gets 503, and `tyto status` fails, only if every shard is lost. | Passed, also on 120 nodes. |
| Recovery of lost majorities | `b1` and `c1` vote in every shard. | Passed, also on 120 nodes. Its first version failed once: it confirmed before a second lost shard was listed. |
| Damaged journal files | Three kinds of damage, indexed by the nodes of a zone. | Passed. |
| A lost zone is replaced | Only the expected node count. | Passed. |
| Growing and shrinking | `a1` cannot be removed, and every added node gets a voter. | Passed, but in 757 s. |

The last variant removed all nine voters of a shard at once. Three nodes then stayed at "0 voters and 1 extents",
without any extent file. They were removed when the first epoch ended: 10 minutes after the root shard's election,
plus the 3 minutes for which a standby extent lives. The likely cause is the row of a retired standby. Its writer
tries to delete it only once, the extent table's voters were moving, and repair leaves the open row of a live writer
alone until its epoch ends. The row itself was not inspected. Nothing in this depends on the cluster's size, and no
request through another node failed. It was reproduced and fixed later; see `reclamation-faults.md`.

The test of splits and merges failed on 120 nodes with 12 shards instead of 6. The extent table had split into eight
after the test's first count, as it should, and the test took that for a split by load. It now waits for those splits first.

## The rolling restart on 120 processes

Every attempt had 8 vCPUs and 31 GiB, on one of two machines, and restarted a node about every 8 s. The test was not changed.

| Run | Machine | Disks | Limits of each node | Result |
|---|---|---|---|---|
| 1 | 1 | Memory | None | The kernel killed the test for lack of memory after 4.5 minutes. |
| 2, 3 | 1 | Memory | `GOMEMLIMIT=130MiB` | Failed with a 503, after 6 and 4.5 minutes. |
| 4 | 2 | Memory | 230 MiB, `--cache-size 32MiB` | All 120 nodes were restarted. The kernel then killed the test, apparently in its final check. |
| 5 | 2 | Memory, with 12 GiB of swap | 210 MiB, the same cache | Passed in 1,048 s. |
| 6, 7 | 1 | One virtual disk | The same | Failed with a 503 at the ninth node, 97 s after the start. |
| 8 | 2 | One virtual disk | The same | No failure in 37 nodes; stopped after the 320 s planned for it. |

Runs 1 to 3 used commit `b851279`, and the others `44df487`.

The limit of 130 MiB was a mistake. In run 3, with `gctrace`, the live heap of several nodes had reached the collector's goal,
and one had collected 876 times in four minutes.

In runs 7 and 8, a separate process measured the machine each second. Both machines, with 21% and 31% of their CPU idle on
average, had none left for seconds at about every 30 s of the first two minutes. In run 7, the failed request fell in the
longest such period: 5 s, in which a sleep of 20 ms took up to 0.5 s and an fsync 0.6 s. All 120 processes start together, and
each closes its extents and lists its replicas every 30 s, which is the likely cause. It was not profiled.

A ninth run, on `9b2c828`, had 20 of 32 vCPUs, 125 GiB, one virtual disk and no limits. It failed with a 503 after 15 restarts, when
every shard lost its majority within three seconds. An unrelated cluster on the other cores, with its disks in memory, slowed tenfold
over the preceding half minute, so the machine itself had stalled. The growing heaps of 120 nodes may have reached memory that the
host had not backed yet, which [costs 12 s per GiB](read-path-speed.md#why-huge-pages-are-off-by-default). That was not measured.

A tenth run had all 32 vCPUs to itself, with the same disk and defaults. It restarted 30 nodes without a failure in the 250 s planned
for it, so it gives no verdict. At least 53% of the CPU was idle in every 5 s, with no peak at 30 s intervals.

Runs 11 and 12 had the same conditions and commit, and sampled the machine each second. Run 11 failed with a 503 at the fifteenth
node, 125 s after the start. Within one second, system time had gone from 17% of all cores to 81%, and it stayed above 80% for 12 s.
Run 12 was made to profile that. The same stall began at 127 s, as the nodes passed 16 GiB, and 76% of all samples were in
`post_alloc_hook` under page faults: the kernel clearing pages that the hypervisor had not backed yet. The machine gained only 0.2 GiB a
second with every core busy. Most of those faults were in the buffers of scrub and repair, which the collector had not needed to reuse
yet. No request of run 12 reached its deadline, and it passed in 1,059 s with 47 GiB. That pass was luck, and not a fix.

So the stall of runs 9 and 11 is the hypervisor's, as [in a long overload](../decisions/overload.md#serviceunavailable-in-a-long-overload), and the
guess about tasks at 30 s intervals does not explain it. Runs 6 and 7 had no idle CPU on 8 vCPUs, and were not profiled.

## The other process tests on 120 nodes

The disks were in memory.

| Tests | On 20 of 32 vCPUs, with 125 GiB |
|---|---|
| The promise test | Passes in 289 s, with 226 faults, while the client tests share the cores. Allow 31 GiB for the nodes. |
| Thirteen tests of failovers, a lost majority, stale leases, a kill of every node, the loss of a zone with disks, and corrupt, empty and rolled-back disks | Pass in 320 s in all |
| A full cluster; splits and merges | Pass in 8 s and 19 s |
