# Leaving a silent leader

## Problem

A killed leader refuses connections, but a paused one says nothing. No key may be unavailable for more
than 1.5 s, and the election and the lease wait take most of a second of that.

## Options

Only the last was built.

| option | why not |
|---|---|
| A short timeout per attempt | It fires under overload as well, and then doubles the load. |
| The controller's liveness and leader hints | They take seconds, and need the root shard, whose leader may be the paused node. |
| The new leader announces itself to every node | Messages grow with nodes times shards, also for gateways that do not use the shard. |
| **Ask other voters while calls are stalled** | |

One timer per shard runs while calls wait. After 40 ms without a success it asks two voters who leads, and
repeats that. Asking all nine would find nothing sooner, since any live voter knows, and after a zone
failure every gateway probes a third of the shards at once. Requests are repeated only when a higher term
names another node, so a slow leader gets two small probes per interval and no duplicate work.

## Result

`TestRequestsOutlastTheFailureOfTheLeader`, in virtual time with 1 ms links, one run. The figure is the
longest conditional PUT followed by a LIST:

| the leader is | time |
|---|---|
| killed | 824 ms |
| silent | 821 ms |
| reachable only from the gateways | 866 ms |

The lease is 800 ms, so discovery is hidden in the wait that the new leader must make anyway. With three
splits, each followed by a transfer, and no update of the shard directory, the longest step took 140 ms.
