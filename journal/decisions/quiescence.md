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
