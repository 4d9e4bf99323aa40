# The targets for failures and scale

| target | result |
|---|---|
| F1: at 70% of the peak, no key waits over 0.5 s after a kill or 1 s otherwise, and a planned change delays no request by over 150 ms | **Met on 36 nodes at 47 to 63% of the peak; not shown at 70%.** On 120 machines at 41%, one kill missed it and a later one met it |
| F2: a new bucket on 36 nodes serves 80% of its peak within 10 s | **Met** in five undisturbed runs; 12 s in a disturbed one |
| F3: 7,400 shards cost an idle node at most 0.05 core, and a zone's loss and return cause no error | **Met**, in virtual time |
| M1: 120 machines serve 250,000 requests/s within the limits, and 445,000 without a backlog | **Missed** |

## Method on 36 nodes

24 cores of a 32-vCPU AMD EPYC machine, disks in memory, `mixed` with 50,000 objects and 2,304 connections (`scripts/xp.sh faults` in `22a250a`). A new bucket gets its objects, 16 s of a closed loop, and three steps of 4 s.
In the second step, the three nodes of one zone that have served the most lookups restart, 1 s apart. One to three of them had led a busy shard. In the third, that zone is killed. The figures are of the requests through the other zones, of which none failed or was wrong.
Runs 1, 3 and 5 are of `c1215da`. The others add the first change under [F2](#f2), and none has the later ones.

| run | stolen CPU, s | first second from which the loop stays above 80% of its best | requests/s in the steps | slowest request in ms: no fault | restarts | kill |
|---|---|---|---|---|---|---|
| 1 | 61, disturbed | 10 | 32,600 | 139 | 111 | 108 |
| 2 | 15 | 4 | 42,100 | 229 | 112 | 354 |
| 3 | 2 | 4 | 48,600 | 79 | 88 | 406 |
| 4 | 2 | 5 | 49,900 | 57 | 146 | 334 |
| 5 | 2 | 3 | 50,700 | 79 | 100 | 297 |
| 6 | 1 | 4 | 47,300 | 91 | 78 | 150 |

**A mistake:** the steps asked for `70%`, but with `--unmeasured` that refers to the throughput of the measured endpoints, two thirds of all. So they ran at about 47% of the peak.
The [earlier table of twelve nodes](../decisions/leader-discovery.md#faults-at-70-of-the-peak), with restarts of 83 to 175 ms, used the same flags.

## F1

The table above holds the limits for restarts and kills. [At 63% of the peak](../decisions/quiescence.md#results), a kill took up to 325 ms, a pause 933, a partition 815 and a graceful stop 129.

Virtual time showed a fixed cost of 40 ms in a restart: the leader closed its connections before it knew its successor, and a gateway first asks other voters after one probe interval. Now the leader stays for 100 ms to redirect, and a failed
connection causes a probe at once, which skips unreachable voters. The changes were not timed apart. These are the slowest requests of 18 nodes with 12 busy shards, in ms (`TestXPFaults` in `22a250a`):

| one-way delay | no fault | 15 or 16 stops of a leader, median and highest: before | after | two kills of a zone: before | after |
|---|---|---|---|---|---|
| 1 to 2 ms | 14 | 53, 57 | 22, 51 | 92, 93 | 79, 102 |
| 3 to 6 ms | 44 | 83, 96 | 75, 84 | 125, 158 | 125, 130 |

**The limit on 120 machines:** [after a zone's kill](where-the-time-goes.md#a-zone-is-killed), 29 of 72 keys had a gap over 500 ms, and the longest was 951. A gap includes the probes' period of 100 ms, and the GET p99 was 179 to 578 ms before the kill.
With 7 to 14 ms each way and no queues, a kill took 243 ms in virtual time. So I attribute the miss to the overload of those machines, whose round trips a failover needs several times in series. [A later kill](where-the-time-goes.md#a-zone-is-killed-and-rebuilt), with the changes above and at one instant, had no gap over 422 ms among 36 keys.

## F2

The initial writes took 1 to 3 s, so the undisturbed runs reached 80% at most 7 s after the bucket's creation. The best second of the first 16 stands for the peak.

On 120 machines, the first 3 million PUTs took 32 to 35 s against a limit of 6, whatever [the earlier changes](../decisions/new-bucket.md). Without an overload, spreading is fast: in virtual time, eight parts on 120 nodes had over 60 distinct voters after 6 s.
Two defects could delay it:

| defect | evidence | change |
|---|---|---|
| No voter moved while any of the nine lagged by 100 to 200 ms. The parts of a split share their voters, so one slow or overloaded machine held them all | 18 processes, with a voter of the bucket's shard on a disk that takes 150 ms (`scripts/lag.sh`): **0 moves** in 12 s in both runs, and 24 and 17 afterwards | A hot shard's voters may lag while their nodes are up |
| A new controller took every node for just started, and moved nothing for 6 s. Balancing itself can move the root shard's leader | In one of six runs with a core for each of 24 nodes, moves paused for 6 s after a split. That run's controller was not recorded, so the cause is an inference from the code | While any shard is hot, the nodes that stayed up count as stable |

**They do not explain the 32 s:** with both changes the load took 25 to 34 s, and 27 to 29 s with release 0.3. Those 24 nodes, every sixth of them slowed by busy loops, served 13,000 to 17,000 PUTs in the first second and 17,000 to 19,000 in the last, with and without the first change, so they could not show a gain.
And the steady PUT peak of 120 machines was never measured: at the 27 packets per PUT of 40,000/s, their 30,000 packets a second allow about 130,000/s, or 23 s.

The second change first applied to idle clusters too. Their leaders then moved earlier after a restart of all nodes, a new leader repeated the record check, and tests that expect only one failed. It gains nothing there.

## F3

[With 7,400 shards on 120 nodes](../decisions/quiescence.md#results) in virtual time, an idle node with 555 replicas used 0.015 core, and none of 8,444 requests failed during a zone's loss and return. Nine real processes with 804 replicas each used 0.045 to 0.049 core, and the controller 0.07.
Those runs were not repeated.

## M1

**The limit** ([three runs](where-the-time-goes.md#the-final-code-beside-release-03) of `a4bd7454`): no rate was within the limits. The GET p99 was 65 ms at 30,000/s against 43, and the peak 290,100/s, 1.42 times release 0.3. A tenth of the servers had lost 1.5 or more of their four cores to their hosts,
and each GET needs a call and a round on machines where a packet costs 51 µs.

| attempt | result |
|---|---|
| [Read rounds, level leaders, hedged writes](where-the-time-goes.md#after-the-first-changes) | Peak 209,000 → 265,200/s; GET p99 at 30,000/s 86 → 62 ms |
| [Views](../decisions/views.md) | Peak 301,100/s, with a p99 of 86 ms; deleted |
| [Relays, blocks from leaders, forwarded bodies](where-the-time-goes.md#after-the-second-changes) | Peak 286,600/s; packets per request at 30,000/s 33 → 25 |
| More shards, in the same series | Peak 226,700/s |
| [One connection for a pair of nodes](../decisions/shared-connection.md) | 15 to 22% fewer segments between nodes, on one machine |
| [Fewer pure ACKs](../decisions/sparse-connections.md) | 6% fewer packets, on one machine; rejected |
