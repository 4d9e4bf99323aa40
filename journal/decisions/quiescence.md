# Quiescent shards, election storms and failover

## Problem

Each shard sent 160 messages a second, used or not. Nine nodes that were short of CPU [lost every leader for minutes](../reviews/changed-tests-and-old-reproductions.md)
at 1,480 shards. That reproduces without any load: nine processes of `ec9f65f` on four cores of a busy machine, started on the disks of 1,402 shards, won 154 elections in two minutes and
never became ready. Heartbeats, pre-votes and polls of all shards queue behind one mutex, expire there, and cause more of the same.

A killed leader also cost 0.8 s, although its connections close at once and the default mode uses no lease.

## Options for idle shards

Only the last was built.

| option | assessment |
|---|---|
| Heartbeats at a tenth of the rate | Still proportional to the shards, and every failover takes seconds. |
| Store liveness with epochs, and no message about an idle shard | A follower that misses a whole active period stays behind for ever, and one that misses a resignation waits for ever. Each case needs its own repair. |
| A digest of the idle shards for each pair of stores | One difference wakes all shards of the pair, 820 on nine nodes, and any change in flight is a difference. |
| Liveness at 10 Hz for each pair | 1,200 calls a second on each of 120 nodes: the whole budget of 0.05 core. |
| **One call a second for each pair, which lists the term and last index of each shard** | The bytes are proportional to the shards, 24 for each, and the messages to the nodes. It has no state: each call repairs any loss. |

Quiescent replicas also run their ordinary tick once a second. So merges, rebuilds and divergence needed no list of the events that must wake a shard.
A keepalive changes no term, confirms no round and grants no lease, so no safety argument depends on it.

One call a second detects a silent leader only after 3.5 s. That is enough for a shard that nobody uses. For the others, the probe that a waiting gateway
already sends makes the voters ask the leader, and campaign 300 ms later. Stores with at most 16 replicas never become quiescent, because they would save nothing.

## The storm

Quiescence removes the standing load, and two rules bound the rest. A store has at most 64 elections or activations in progress, so new ones start only as
earlier ones end. And it extends its timeouts by four times its measured queueing delay. Neither was measured alone on processes; `TestOverloadedStoresKeepTheirLeaders` covers the second.

The same 1,402 shards then had leaders as soon as the nodes were ready. With all nine processes confined to **one** core beside six busy loops, 1,500 requests a second offered, and
a zone killed in the middle, every shard had a leader again at the second sample, 8 s after the kill. 525 elections were won, about 470 of them for the killed leaders.
The cluster served 1,278 requests a second, and only the requests to killed nodes failed (one run).

## Failover

| change | effect in virtual time (`TestFailoverTimes`) |
|---|---|
| A closed connection starts the election. A false alarm is harmless, since a majority must share it to pass the pre-vote | None alone: the successor still waits 0.8 s for the lease |
| Heartbeats say whether the leader holds leases, and a vote reports only the silence since one that does | With both, under 0.1 s after a kill |

The root shard keeps its lease, because the controller renews the nodes' access keys under it.

A gateway that reaches a leader only through another voter wraps its calls in `rpc.Forward`. A tunnel for the whole connection would also have carried
lease invalidations, but Raft would have used it too, and the leader would not know that it is cut off. A forwarded lookup therefore carries no lease session.

## What failed

- **One follower deposed an idle leader.** Its pre-vote shortened the others' timeouts, and the leader, which it could not reach, never heard of the doubt. Each follower now passes it on.
- **A PUT waited 1.11 s in a zone's loss.** It first waits 0.5 s for its disks, and only then for the leader. The followers' wait for an answer went from 500 to 300 ms.
- **Heartbeats were not the whole idle cost.** With them gone, 1,402 replicas still took 0.35 core on the busy machine, and 0.09 after three more changes: size estimates only for active leaders and in rotation,
  follower states reused between keepalives, and heartbeats to the controller that carry only changed reports.
- **A cold start connected every pair of nodes.** Until the root shard had a leader, each node asked all others to confirm its access keys, five times a second. 999 simulated nodes had taken 90 GiB
  when that run was stopped. A starting node now waits 20 ms for each node of the cluster first. On 240 nodes that left 64,000 goroutines of 146,000.
- **Each change of the map cost every node a search of all shards,** 8% of the CPU while 7,400 shards were being balanced. The router now skips the descriptors that two maps share.

## Results

Idle CPU per node, on nine processes of an otherwise idle machine (one run, medians): 0.038 core with 6 shards, and 0.045 to 0.049 with 804 replicas each. The controller had 0.07.
Release 0.3 took 0.27 at 713 replicas. For seconds after a load, compaction's scans add to that.

`go test ./internal/node -run ManyShards -v -many-shards-nodes 120 -many-shards 7400` runs in virtual time, in 3 minutes and about 17 GiB. An idle node with 555 replicas on average took 15 ms of CPU and sent 79 messages a second.
A zone fell silent and returned 10 s later. None of 8,444 requests to random shards failed, the slowest took 0.95 s, and the cluster was healthy 3.5 s after the return.
The last splits leave many shards with the same voters, so a node there has fewer peers than after a long life. With all 119, it would make 119 calls a second.

With `-many-shards-nodes 999 -many-shards 128`, which gives 195 shards, the same loss of 333 nodes failed none of 998 requests, the slowest took 0.75 s, and the cluster was healthy 3.5 s after the return.
That takes about 36 GiB. Two earlier attempts ran out of memory at the loss: the zone's nodes were stopped one by one, and each that was still running probably dialed all others to confirm its access keys.
999 nodes with 7,400 shards were not run.

Faults on 36 processes, with disks in memory, 40,000 requests a second of a peak of about 64,000, and a bucket that is 4 s old. Each cell is the slowest request through the other zones in one run, in ms. None failed or was wrong.

| fault | GET | PUT | LIST |
|---|---|---|---|
| A zone is killed | 325; 191 | 274; 193 | 294; 115 |
| A zone is paused | 847; 933 | 663; 917 | 745; 884 |
| A zone is cut off | 815 | 477 | 745 |
| Two nodes that lead shards stop gracefully | 109; 101 | 129; 59 | 84; 69 |

The last row did not check that those shards were the busy ones. On nine processes that shared four cores of a busy machine, at 1,500 requests a second, the slowest request took 19 to 76 ms during splits,
against 6 to 24 ms without. In rolling restarts it took 206 to 287 ms (three runs). That was not attributed: the start of a process on the same cores, without any handover, gave up to 187 ms.

## What stands in the way

- A paused leader costs the election timeout, 0.7 s. A shorter one would depose leaders on machines whose CPU is stolen.
- Each change of the map still costs every node time in proportion to the shards: saving it was 13% of the CPU in the run that balanced 7,400.
- A shard with a few writes a second never becomes quiescent, and costs its 160 messages.
