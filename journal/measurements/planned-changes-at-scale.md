# 503s on 120 nodes without a fault

**Found by** the developers' own runs. On 120 machines with `b35770d`, 4,729 requests got 503 at 150,000/s while a voter moved, 11,298 PUTs failed at the peak,
and 653 requests failed with full sizes. Their logs were not available for this work. The [rolling restart of 120 processes](scale-out.md#the-rolling-restart-on-120-processes) failed in 6 of 12 runs.

**None was reproduced.** The runs below speak against a fault of the protocols. They do not reach that request rate, and the shared machine allowed only a part of the restart of 120 processes.

## Attempts

Virtual time excludes stalls of the machine, to which the failed restarts had been attributed. There, each node sends PUT, GET and LIST, followers hold read leases,
and a message takes 15 to 30 ms. A request would fail after 4.5 s.

| Run | Result |
|---|---|
| Virtual time: growth from 9 to 120 nodes, then the drain of 111 | No failure in 59,952 requests; the slowest took 0.61 s |
| Virtual time: a rolling restart of 45 nodes | No failure in 39,999 requests; the slowest took 0.56 s |
| Processes: `TestClusterGrowsAndShrinksUnderLoad`, three runs | No failure |
| Processes: the rolling restart with `-nodes 30` | No failure, at a load average of 125 to 253 on 32 cores |
| Processes: the same with `-nodes 120` | No failure until it was stopped during the 11th restart, which gives no verdict |
| Twelve processes, `mixed` at 30,000/s for 25 s, while one node of each zone is decommissioned; three runs. The busy machine's peak was 33,000 to 55,000/s | No failure in 2.2 million requests; the slowest took 0.69 s |
| Nine processes, 5 s each: `ingest` at its peak of 19,900 PUT/s, and full sizes with 256 connections | No failure |
| Nine processes of one thread, 5 s: full sizes with 9,000 connections | 6,697 `SlowDown`, the documented answer to overload, and no other error or election |

The processes had their disks in memory.

## What the code shows

- A voter's replacement suspends neither reads nor writes. Each of its three membership entries waits for one sync of the leader's log.
- A shard does not split while one of its voters moves. A new bucket that is offered more than its shards can serve therefore stays overloaded for longer, which could explain the 4,729. That is a guess.
- A write that full queues refused [got the wrong kind of 503](../bugs/full-queues-give-service-unavailable.md). That is fixed. Whether those runs met it is unknown.

## Tests

`TestVoterMovesFailNoRequest` and `TestRollingRestartFailsNoRequest` run 12 nodes. The runs above used `-planned-nodes` and `-planned-delay 15ms`; 120 nodes need over 11 GiB.
