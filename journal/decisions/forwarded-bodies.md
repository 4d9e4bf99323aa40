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
