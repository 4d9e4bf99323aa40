# Forwarded bodies: one append and one entry for all gateways

## Problem

In the main job a gateway takes 20 to 250 PUTs a second, too few to share an append. [Option B](small-writes.md#36-nodes-and-option-b) cured that, but halved the peak when it was always on.
`e64e8bd` on twelve nodes with one busy shard, disks in memory, four shared cores, and 33 PUTs a second for each gateway (one run of 5 s; counts for each PUT):

| | messages | syncs | device bytes |
|---|---|---|---|
| Four appends, and the fifth copy | 8.0 | 4.15 | 62,200 |
| The commit call | 1.8 | | |
| 0.43 journal entries | 5.1 | 2.65 | 11,400 |
| Heartbeats of six shards | 2.4 | | |
| **Total, for a body of 10,200 bytes** | **17.6** | **6.8** | **7.2 for each byte** |

The profile there is system calls (32%) and the scheduler's wake-ups (16%), so the cost follows the messages. With everything shared, a PUT needs two.

## Design

The gateway sends the body **inside its commit call**. The leader appends it with its own writer, fills in the segment, and proposes the records of one append together. So a batch of n costs about
2 + 19/n messages for each PUT, and has the same three round trips as before.

| Question | Choice | Why not the other |
|---|---|---|
| Who owns the command? | The gateway's session and sequence number. After any doubt the gateway stores the body itself and repeats the command, so at most one location is applied | If the leader ran the whole PUT as a gateway, its crash would leave an outcome that nobody can resolve, and so a 503 |
| When? | Each commit response carries the leader's write rate, or 0. A gateway forwards while that is twice its own | A refusal after the transfer wastes the body. The rate counts both kinds of commit, so it needs no hysteresis |
| A silent leader | The gateway starts its own append after 300 ms | After the election, that append's wait for a paused zone would add to the 0.7 s |
| A stalled disk | The leader gives up 250 ms after the arrival | The gateway has [checked its client's connection](abandoned-writes.md) before it sent the body, so a longer wait would commit abandoned writes |
| The extent's lifetime | The leader holds it open until the proposal ends | The prototype committed from the gateway, which needed a lease on the extent and two more messages |

## Results

Twelve nodes, one busy shard, four shared cores, PUTs of 4 to 16 KiB, one run each. Counts are reliable there; CPU differences under 10% are not. Each cell is `e64e8bd`, then this change alone.

| disks | PUTs/s | socket writes | appends | entries | CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| Memory | 150 | 28.3; 20.0 | 4.0; 2.0 | 1.0; 0.5 | 6,602; 5,896 | 2.8; 7.0 | 7; 16 |
| Memory | 400 | 17.0; 10.0 | 4.0; 1.1 | 0.41; 0.27 | 3,899; 2,593 | 6.2; 6.9 | 12; 15 |
| Memory | 1,200 | 9.1; 4.5 | 2.6; 0.4 | 0.15; 0.10 | 1,660; 1,406 | 8.3; 8.4 | 23; 30 |
| ext4 on a loop device | 400 | 17.8; 8.8 | 4.0; 0.8 | 0.41; 0.20 | 4,590; 3,024 | 9.5; 12.9 | 37; 24 |
| ext4 on a loop device | 1,200 | 7.0; 4.1 | 1.7; 0.3 | 0.14; 0.07 | 1,961; 1,334 | 17.9; 15.9 | 34; 30 |

The device's own counters explain [the 10 to 23 bytes for each byte](../measurements/where-the-time-goes.md) of 120 machines. Only 7 are written by Tyto; the rest is the file system's journal, because each append grows a file.

| PUTs/s | device bytes for each byte | cache flushes for each PUT |
|---|---|---|
| 400 | 18.6; 9.7 | 5.6; 2.2 |
| 1,200 | 10.5; 6.8 | 2.1; 0.8 |

The cost is the linger's latency at low rates, and a leader with 2.3 to 3.0 times the mean CPU instead of 1.8 to 2.0.

## What failed

**The first rule fed an overload.** It looked only at rates. 36 nodes on four cores served so few PUTs that every leader invited bodies, and then could not store them within the first timeout of 100 ms.

| rule | forwarded, of all PUTs | refused and written again, of all PUTs |
|---|---|---|
| Rates alone | 13 to 17% | 11 to 12% |
| A timeout of 250 ms, a growing pause, and a limit on the mean latency of the gateway's commits | 2 to 10% | 1 to 3% |

The commits were fast while the appends were slow, so the final rule limits the latency of the whole PUT, which means the same on both paths.
