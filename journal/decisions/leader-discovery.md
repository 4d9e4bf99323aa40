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

## Probes fed an overload at 120 nodes

"Two small probes per interval" was the wrong unit. On nine nodes, hundreds of calls share a route's probes. On
120, most routes have one waiting call, which then costs 50 probes a second, and a read costs 100 retries a
second more while its shard has no leader. In a slow cluster of 120 processes, a node without voters made about
400 socket writes a second for metadata, for 8 client requests a second.

| option | why not |
|---|---|
| Exponential backoff | The election ends after 700 ms, when the interval would be longest. |
| A voter holds the probe until it knows a new leader | A held call costs a keepalive every 200 ms, and a paused voter holds it too. |
| A voter replies with the time until the earliest election | One in the old leader's partition would keep postponing it. |
| **Every 200 ms, but every 40 ms from 0.6 to 1 s, or while the leader is unreachable** | |

Only the last was built. A call that takes 160 ms now causes no probe instead of eight, and one that waits 4 s
causes 56 instead of 200. The backoff of reads grows from 10 to 100 ms, so 4 s of refusals cost 49 retries
instead of 400. In the test above, a killed and a silent leader take 826 and 825 ms. A leader that only the
gateways reach takes 1,023 ms instead of 866, probably because its last replies restart the schedule.

## A leader that has restarted

Rolling restarts delayed requests by [206 to 287 ms](quiescence.md#results), and the guess was the CPU that a starting process takes. It was the protocol: `TestRollingRestartFailsNoRequest`
shows the same in virtual time once its clients pause 40 ms instead of 400. 15 of 29,922 requests took 203 to 239 ms, and none between 90 and 200.

A gateway that had sent nothing during the handover called the former leader after its restart. That node is reachable, and knows no leader until its recovery ends. So it counted as a slow leader, whose voters are asked
only every 200 ms. A route whose last call was refused or failed now asks them every 40 ms.
Afterwards the slowest of 31,260 requests took 84 ms.

## Faults at 70% of the peak

Twelve processes on three cores of a busy machine, disks in memory, `mixed` at 70% of a peak of 5,300 to 6,400 a second, `--shard-split-load 3000`, and steps of 3 s (`scripts/faults.sh` in `8edd114`, with the server of `cda1028`).
Each fault hits the zone of a busy leader, and each figure is of the requests through the other zones. No request failed or was wrong.

| step | slowest request in six runs, ms | target F1 |
|---|---|---|
| No fault | 56, 91, 91, 115, 117, 143 | |
| Three nodes of the zone restart, 0.7 s apart | 83, 87, 135, **154, 164, 175** | 150 |
| The zone is killed | 75, 92, 104, 124, 132, 303 | 500 |
| The zone is paused | 399, 786, 803, 803, 901, 938 | 1,000 |

Three of the restarts miss the target by up to 25 ms, on cores where a step without a fault reaches 143 ms and the starting processes compete too. [36 nodes on idle cores](../measurements/failure-and-scale-targets.md) met it later, and showed that these steps ran at about 47% of the peak.
The same runs stalled one node that leads little for 20 ms in every 100. The PUT p99 changed by factors of 0.4 to 2.8, with a median of 1.05, so they cannot decide target W1's limit of 1.5.

That change at first counted every read as a failed call, because a read that shares a batch ended its wait with the same function. So any lookup over 40 ms probed two voters: on 120 machines,
0.03 calls per request at 30,000/s and 0.15 at 250,000/s, without a failover. Only the batch now reports an outcome (`TestLookupsAtASlowLeaderProbeNoVoter`).
