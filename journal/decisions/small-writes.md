# Small writes: hedge early, and share messages

## Problem

Target W1 asks for twice the peak of PUTs on 36 nodes, and that a node which stalls for 20 ms in every 100 raises their p99 by at most half.
In the main job a gateway takes only 80 to 350 PUTs a second, and there they cost far more than at the peak.
On [120 machines](../measurements/where-the-time-goes.md), the slowest 1% of PUTs spent 150 of 169 ms waiting for one of their four replicas.

`ec9f65f` on nine nodes with disks in memory, 4 shared cores, PUTs of 4 to 16 KiB, one run. An append is a call and a response; an envelope is one message.

| PUTs/s for each gateway | CPU per PUT, µs | appends | Raft envelopes | commits | socket writes |
|---|---|---|---|---|---|
| 85 | 2,955 | 3.6 | 6.1 | 0.8 | 14.4 |
| 190 | 1,701 | 3.3 | 2.9 | 0.9 | 10.3 |
| 1,000, the peak | 377 | 0.2 | 0.6 | 0.6 | 1.5 |

So there are three problems: the tail is one slow replica, the cost at a low rate is messages and wake-ups, and the cost at the peak is bytes.

## Methods

- **Model.** `go test ./internal/extent/writer -run LatencyModel -v -model-duration 40s` and `go test ./internal/journal -run CommitLatencyModel -v -commit-model-duration 30s` run
  the real code in virtual time, one seed. Each link draws a log-normal delay every 10 ms. The round trip's p50 and p99 are about 3 and 13 ms on the *quiet* network, 6 and 38 ms on the *loaded* one,
  and 0.4 and 1 ms on the *local* one. *Stalls* is the first second of the fault of W1 on the local network. The model has no CPU cost.
- **Four cores.** Nine or twelve nodes and the generator, beside other jobs. Counts are reliable; CPU differences under 10% are not.
- **N36.** 36 nodes on 24 cores of an otherwise idle machine. `scripts/bench-write-variants.sh` in `6332b87` switches one cluster between the variants.

## The tail

| | Design | Cost |
|---|---|---|
| Before | After 20 ms plus three mean latencies, the batch goes to a standby too, and the loser is closed | Each hedge costs an extent, so it cannot start earlier |
| A | Six disks; any two zones acknowledge, and the third gets a slow append at once and the others lazily. Prototype in `6332b87` | A sixth copy of everything. Write replicas may lack acknowledged bytes, which the seal, the length checks, readers and a release in a rolling upgrade all assume they do not |
| **Second extent, chosen** | At the 96th percentile the batch also goes to another extent, and **the loser stays in use**. Its frames are garbage | 4% duplicate bytes under jitter, and up to four open extents for each gateway instead of one. No change of format, protocol or seal |

If one link in 1/p is late, A waits when two of three pairs are (12p²), and the second extent when both sets of four are (16p²). The model agrees. Append p99 in ms, at 83, 190 and 330 writes a second, without the linger below:

| network | before | A | second extent |
|---|---|---|---|
| stalls | 21, 21, 21 | 3.1, 3.2, 3.4 | 4.6, 4.5, 3.7 |
| quiet | 23, 24, 23 | 20, 21, 21 | 21, 21, 21 |
| loaded | 80, 78, 75 | 57, 56, 60 | 56, 61, 62 |

Without a fault the local p99 is 3.1 ms. A is no more than 5 ms better, so its seal was not built; the prototype is unsafe after a crash.

What was tried for the second extent, on the loaded network:

| variant | p99, ms | duplicates | extents in 40 s |
|---|---|---|---|
| Stay on the winner, and take the healthiest standby for each hedge; 92nd percentile | 51 to 53 | 8% | 39 to 100 |
| Return to the oldest extent, keep at most four, and give a loser 150 ms; 92nd percentile | 56 to 67 | 8% | 9 to 10 |
| **The same at the 96th** | 58 to 60 | 4% | 8 to 12 |
| The same at the 98th | 66 to 67 | 2% | 7 to 14 |

The first variant churned because noise marks most disks as slow. A hedge needs two responses, since with fewer the gateway itself is the likelier cause. It takes the queued writes along,
so they need not wait for it. Its credit counts only the first 32 KiB of a batch, so a saturated gateway, whose batches are large, hardly hedges.

## Messages at a low rate

Each row is measured against the row before, on four cores.

| change | commit | gain | cost |
|---|---|---|---|
| Keep a replica's file open for a second | `9b9b70f` | 4 system calls for each append instead of 11. Path lookups were 7% of the CPU at 150 PUTs/s for each gateway. The total fell by 3 to 6%, within the noise | Up to 12 descriptors for each disk |
| Linger up to 10 ms | `b4974f6` | At 190/s: appends 3.2 to 0.9–1.2, CPU 1,650 to 1,140 µs. At 83/s: 3.6 to 1.8–2.1 | p50 rises by 4 to 7 ms. p99 rises by 9 ms on the local network, 4 on the quiet one, and not on the loaded one |
| One commit call for the writes of an append | `85491a6` | Commits 0.89 to 0.47 at 190/s, and 0.94 to 0.32 at the peak. Socket writes fall by 10% and 25%; CPU within the noise | One yield of the processor |
| Space Raft entries by the overlap of commands | `2000993` | With 600 PUTs/s on one shard: envelopes 15.5 to 6.8, CPU 3,640 to 2,730 µs. None from 1,200/s | p50 rises by 3 ms there |
| D: five immediate followers | `f9c09db` | Envelopes fall by 20% on real processes, and by 25 to 33% in the model. CPU within the noise | Commit p99 rises by 0.2 ms (local), 3 (quiet) and 5 (loaded) |

**The linger took three attempts,** all about clients that wait for each response, for which waiting only lowers the rate.

1. Wait unless the writes in progress have reached their peak of the last two seconds. A few probes raised that peak, and one connection for each gateway fell from 1,133 to 760 PUTs/s.
2. Wait until the *queue* holds the typical number of writes in progress, a mean that rises four times as fast as it falls. Once all clients are queued nothing more can arrive.
   With 1, 4 and 16 connections for each gateway the rate was 0.87, 0.98 and 1.50 times that without a linger (one run each).
3. After a burst, rare writes still waited in vain: p50 was 14 ms at 17 PUTs/s for each gateway. So the linger also needs 50 writes a second, which gave 3 ms.

**The old spacing of entries had a stable state without batching.** The delay grew with the size of recent entries, which stays at one command while the delay is 0 and commits are fast.
[Its measurement](journal-batching.md) began at 2,000 commands a second, above the rate of most shards.

**D.** Commit p99 in ms and envelopes for each write, in the model at 640 writes a second:

| immediate followers | a commit is late after | quiet | loaded |
|---|---|---|---|
| 8 | | 8.9; 5.7 | 16; 5.9 |
| 5 | twice the mean, plus 2 ms | 12.3; 3.9 | 27; 4.2 |
| **5** | **5/4 of the mean, plus 1 ms** | 11.5; 4.0 | 21; 4.4 |
| 4 (with the old spacing) | twice the mean, plus 2 ms | 17; 3.4 | 35; 3.6 |

The deferred followers are those that campaign last, so an election seldom starts with one that cannot win. Nothing is deferred for the holder of a read lease, or while followers read by index.
A write is still on at least five voters when it is acknowledged, but on nine only after up to 100 ms.

**Commit-index messages** were already dropped (`sendRaftMessage`). The fifth copy's five local appends a second were left alone: they are under 3% of a gateway's appends.

## 36 nodes, and option B

The release (`5292a6e`) and `6332b87`, which includes other work on the transport, ran alternately three times, with steps of 2 s. **The host disturbed most runs:** it withheld 895, 850 and 100 CPU seconds
from the release, and 651, 231 and 30 from the new build. Only the third pair is usable for timings. Rates are those offered; no step had an error or a wrong answer.

| | release, third run | new, third run | the two disturbed runs: release; new |
|---|---|---|---|
| Peak, PUTs/s (second and third step) | 34,500 and 37,000 | 41,800 and 38,400 | 8,500 to 13,200; 19,700 to 35,300 |
| CPU per PUT there, µs | 523, 535 | 484, 545 | |
| At 7,000/s: CPU, µs; socket writes | 2,514; 9.4 | 2,200; 6.3 | |
| p50 and p99, ms | 11, 36 | 15, 31 | p99 303, 512; 37, 132 |
| p99 in the first 2 s of a node's stalls | 33 | 27 | 322, 516; 42, 226 |
| At 3,000/s: CPU, µs; socket writes | 4,535; 13.9 | 4,426; 11.5 | |

**The peak is about 1.1 times the release's, and misses the target.** The stalls stay within the target, but so does the release: at this rate the p99 is above 20 ms without a fault, and only about 2% of the PUTs meet a stall.
So only the model shows what the hedge gains.

In option B, a gateway sends the body to another node, which appends for many gateways with a linger of 3 ms. The prototype then commits from the gateway, which is two messages more than a leader that also proposes would need.
Each variant alone, in the two quietest runs at 3,000/s and the quietest at 7,000/s. The variants of one run share a cluster, whose shards keep splitting, so envelopes and CPU drift between them.

| variant | 3,000/s: CPU, µs | appends | p99, ms | 7,000/s: CPU, µs | appends | p99, ms | busiest node's CPU over the mean |
|---|---|---|---|---|---|---|---|
| No hedge, linger or D | 4,157; 3,981 | 4.0 | 12; 12 | 2,485 | 3.6 | 24 | 1.5 to 1.7 |
| Second extent | | | | 2,424 | 3.4 | 29 | 1.7 |
| A | | | | 2,459 | 3.0 | 22 | 1.6 |
| Second extent and linger | 3,890; 3,748 | 4.0 | 16; 15 | | | | 1.3 to 1.4 |
| **The same with D, the default** | 3,868; 4,174 | 3.5; 2.7 | 19; 24 | 1,834 | 1.4 | 29 | 1.5 to 2.2 |
| B, one appender in each zone | 3,698; 3,976 | 1.1; 1.0 | 13; 22 | | | | 2.1 to 2.2 |
| B, the shard's leader | 2,690; 2,551 | 0.8; 0.7 | 18; 16 | 1,417 | 0.25 | 31 | 2.0 to 4.4 |

At the peak, in later steps of the two quietest runs: 35,000 and 24,300 PUTs/s without hedge, linger and D; 25,300 and 23,200 with A; 18,500 and 16,000 with B at the leaders.

**A wrong guess: the linger was expected to match B.** At 83 PUTs a second for each gateway and fast commits, too few writes overlap and it hardly starts. **B at the leaders takes a quarter to a third less CPU at low rates.**
It is not the default, because it about halves the peak, and loads the nodes that already limit reads: in two disturbed runs at 7,000/s its p99 was 0.3 and 1.5 s, against 0.2 and 0.4 s. Its gain also needs far fewer busy shards than
gateways, and 120 machines had 72. The promising next step is to choose for each write: forward only while the gateway's own batches hold one write, and let a leader refuse above a byte rate. That needs a feature gate, a hedge to the
gateway's own extent, and a rule for how long the appender keeps its extent open for the commit. [That has since been built](forwarded-bodies.md).

## The peak

Twelve nodes on four cores at `00adef2`, 380 µs of samples for each PUT:

| | share | removable |
|---|---|---|
| TCP, in the kernel | 15% | No: five transfers of the body, one from the client |
| Five file writes | 11% | No. With disks in memory this is mostly page allocation |
| AES-GCM | 7% | 3%, if small appends were [sealed once](bytes-per-byte.md) like large ones. That exists only on the bulk connection, where they would queue behind large bytes |
| MD5 | 4% | No |
| Nine applies | 12% | 3% are reads for conditions and times, and 2% Pebble's memtable |
| Copies and clearing | 11% | About half, in six places of 1% each |
| Allocation; scheduler | 6%; 5% | Some |
| HTTP, S3, RPC and Raft in user space | 29% | No function has over 1.5% |

The first four rows are 140 µs, and with the applies and HTTP the limit is about 210 µs. Three attempts at the peak are above: larger batches, fewer commits and fewer envelopes. But a saturated
cluster batches by itself, so on four cores they gave only 8,500 to 10,100 PUTs/s against 7,600 to 8,600 (three alternating runs). At 1,000 and 2,300 PUTs/s the CPU per PUT fell by 22% and 24%.

## The time with four copies

`TestTimeUntilTheFifthCopyIsBounded`, in virtual time and to 0.1 s:

| after the acknowledgment | before | now |
|---|---|---|
| No fault | 0.2 s | 0.2 s |
| The gateway restarts | 2.4 s | 2.4 s |
| **The gateway stays down** | **The grace period, 15 min** | 4 s |
| The fifth disk fails; refuses writes; stalls | 1; 18; 33 s | The same |

The guess was that the 200 ms were the window. They only select which objects are exposed. The fifth copy is on the gateway's own node, so after a crash repair treated it as a copy that would return, although it
lacks the last writes. It now waits 3 s for an incomplete copy on the writer's node (`311c1d9`). The cost is one more copy of each open extent of a node that is down for longer.

## Not built

- **C, bytes and record in parallel,** would save one of three round trips and no message. The tail was one slow replica, and the hedge removes that without replacing I9.
- **E, shared voters,** saves envelopes only if the shards of a node also propose at the same instants. It matters with many shards of under 100 writes a second each, where an entry still costs 10 to 16 envelopes and neither spacing nor D helps much.
- **B inside the commit call, with the extent on the shard's voters,** would carry the bytes in the Raft envelopes: about 2 + 10/n messages for a batch of n. It needs C's recovery rule.

## Also found

With all four replicas silent for 1 s, a large append was repeated every second, which on a saturated link only adds load. The delay now follows the last latency, and doubles with each attempt.
