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

**The first byte limit was a guess, and too high.** 36 separate machines ran `mixed` with a limit of 24 MiB/s (`8a3f92c`, which has changes of the read path too, against `e64e8bd`; one run unless two are given):

| requests/s | PUT p99, ms | PUT p50, ms | device bytes for each byte | packets per request |
|---|---|---|---|---|
| 9,000 | 85; 67 | 21; 26 | 25.0; 12.9 | 19.7; 18.2 |
| 18,000 | 76; 68 | 28; 28 | 17.8; 8.2 | 14.8; 13.3 |
| 36,000 | 77; **245** and 69 | 32; 36 | 13.0; 10.7 | 10.6; 10.0 |
| Closed loop | 140; **277** and **185** | 54; 64 | 9.0; 8.8 | 6.9; 5.8 |

The slowest 1% waited 262 ms for their leaders, which is the leader's timeout. GETs on the same connections were not delayed, and appends hardly failed over. So the leader's one append stream had fallen behind, at about 11 MB/s of bodies:
it sends each byte four times, beside the blocks of its GETs. That is an inference, since no trace shows a leader at that moment. A leader now invites 6 MiB/s, pauses when its bodies wait 30 ms on average, and refuses at once behind one that has waited 50 ms.

## 36 nodes on one machine

24 cores, disks in memory, `62b1488`, steps of 2 to 2.3 s, with variants switched inside one cluster (`scripts/xp.sh` in `8edd114`). **The host withheld 61 to 663 CPU seconds in each of the six runs,** so only the steps
with under 5 stolen seconds are given. Two values are two runs.

| `mixed` | CPU per request, µs | appends, and envelopes, for each write | forwarded |
|---|---|---|---|
| 24,000/s, no forwarding | 708, 674 | 0.62, 0.68; 3.3, 2.9 | 0 |
| **Forwarding** | 656, 659 | 0.53, 0.57; 2.5, 2.6 | 45 to 49% |
| With a linger of 20 ms | 649, 639 | 0.60, 0.52; 2.3, 2.3 | 39 to 49% |
| With four immediate followers instead of five | 641, 641 | 0.69, 0.55; 2.3, 2.4 | 25 to 47% |
| Closed loop: without; with forwarding | 270; 265 | 0.30, 2.3; 0.27, 1.7 | 0; 11% |

The gain is 2 to 7% of the whole job's CPU, because the few leaders reach their byte limit. The longer linger and the fourth follower gain 1 to 3% more, within the noise, and cost latency. Neither was kept.

## The peak of PUTs alone: still missed

Target W1 is 87,000 PUTs a second, or 275 µs each. The undisturbed steps gave **43,800 to 46,700/s at 438 to 456 µs**, as before. The profile of twelve nodes, at 380 µs:

| | share |
|---|---|
| System calls: five file writes 8.5%, socket writes 6.5%, socket reads 4.5%, others | 24% |
| Nine applies; Pebble's flushes and compactions | 17%; 9% |
| AES-GCM; MD5 | 8%; 5% |
| Copies and clearing | 10% |
| Allocation; the scheduler | 6%; 5% |

Each attempt by itself, in µs per PUT, against the nearest step of the same run without it:

| attempt | without | with |
|---|---|---|
| Batches from 64 KiB take the bulk connection, and are encrypted once for four disks | 821; 750 | 827; 743 |
| No copy of the body into the byte cache, or of the batch into the stores' recent appends. This is only a bound, since reads need both | 821; 443 | 735; 494 |
| Batches of up to 1 MiB and 20 ms, and 15 ms between entries | 750 | 766 |
| Forwarding at any rate ([the prototype](small-writes.md#36-nodes-and-option-b)) | | About half the rate |

None gains. At the peak a PUT has only 0.05 appends, 0.3 envelopes and 1.2 socket writes, one of them its response, so batching is exhausted. What stands in the way is work for each byte and each replica: five copies, nine applies and MD5 are over half of the time.

**A trap in this measurement.** After some seconds the cost rose from 440 to 750 µs or more with the same counts and no stolen time: after 3 s in the machine's first run, and after 11 s in its third. The likely cause is the first use of memory
that the host has yet to supply, since disks in memory take 2.3 GB a second. So only neighbouring steps compare.
