# Reads of encoded data, and the pace of encoding

## Problem

A healthy cold range may take 1.2 times as long as from replicas, and a degraded one 3 times. [The last figures](erasure-coding-by-default.md#the-first-read-of-an-extent) were 1.24 for 1 MiB,
1.31 for the first read of an extent, and up to 4.6 for a decoded range.

## The measurement was part of it

The benchmark timed replicas and then fragments in one cluster, for a second each. Fragments are on 24 nodes, and a gateway's replicas on eight, so that second included the TLS handshakes of the bulk
connections. The new benchmark shows this as its second warm-up: 1.26 to 1.32 for the first 600 reads of 1 MiB, and 1.03 to 1.07 afterwards.

It now runs two restarted clusters, and sends each read to both in turn. It also fails two disks beside the zone, and times real first reads without a patch.

## Changes

| Cause | Change |
|---|---|
| A range that crossed into the next fragment read the two in series, and grew a slice for the second. With extents of 64 MiB, that is every fifth fetch of 1 MiB | They run concurrently, into one pooled buffer |
| A small read opened its file the slow way, with read-ahead, on a new goroutine | It takes the path of replicas |
| A decode brought twelve times its range into one gateway: 96 MiB for 8 MiB | From 192 KiB, one node in each zone adds up that zone's terms. The gateway receives twice the range, and one range crosses zones instead of five |
| A hedge waited in the queues of twelve disks that were as busy as the late one, and was served although its reader had left | Its inputs have the queue timeout of [a replica's hedge](busy-disks.md) |

The rebuild of a fragment already had partial sums, so both now use one function. The node that adds is random for each part of at most 576 KiB, which spreads a long range over the zone.
The cluster moves the same bytes as before, so on four cores, where CPU is the limit, a degraded scan still gets only 0.27 of the rate of replicas. The two sizes were not varied.

Sums have no hedge. After a failure or the hedge delay the gateway decodes by itself, and ranks the disk that was named last. That would read twice on saturated disks, so a gateway whose fetches take over 400 ms uses no sums.

The disk that has the range gets no short queue timeout. A replica's read moves on to an equal disk, but here the only alternative costs twelve reads.

## Results

Fragments over healthy replicas, as median and p90, on 32 cores. Each column is one run, and the host withheld 25 CPU seconds from the first and 7 from the second.
[The manual](../../docs/erasure-coding.md#reads) has three more runs of the new code. The changes were measured only together: the healthy rows come from the first two, and the degraded ones also from the sums.

| Read | Before (`c30706d8`) | After (`270f7b50` and later) |
|---|---|---|
| Healthy, 64 KiB | 1.11, 1.12 | 1.11, 1.10 |
| Healthy, 1 MiB | 1.12, 1.29 | 1.05, 1.03 |
| Healthy, 8 MiB, twice | 1.27, 1.27; 1.09, 1.15 | 0.96, 0.99; 0.95, 0.95 |
| Degraded, 256 KiB | 1.11, 1.54 | 1.11, 1.68 |
| Degraded, 1 MiB | 1.36, 1.96 | 1.31, 1.76 |
| Degraded, 8 MiB, as the disks fail | 2.32, 4.61 | 1.64, 3.58 |
| The same, about 10 s later | 1.40, 1.94 | 1.32, 1.54 |
| Degraded `scan`, rate | 0.50 | 0.53 |

- **Sums gain less than I expected,** and nothing at 256 KiB. Loopback has no link for them to relieve. They stay for the bytes that the gateway receives, which a test counts, and those across zones.
- **8 MiB miss the target of 3 at the p90 in the first seconds,** in all four runs: 3.5 to 5.0. I suspect new connections between the nodes, first uses of buffers, and repair, and did not separate them. Repair may also have rebuilt some fragments before the later figure.
- **A first read misses 1.2 narrowly,** at 1.15 to 1.25. It is one call within the zone, about 0.4 ms. The leader could fetch the row during its read round, but does not know which gateways lack it.
- The faster path for small reads shows no gain here.

## The pace of a backlog

`scripts/bench-encoding.sh`, two clusters side by side on twelve cores each. The GET p99 is 4 ms without encoding. Cells are its worst step of 5 s during the backlog, in three runs.
The host disturbed the first run of each row: by 190 CPU seconds in the upper two, and by 75 in the lower two.

| Build | Worst GET p99, ms | Fastest step, MB/s encoded |
|---|---|---|
| `c30706d8` | 26.9, 19.3, 17.7 | 125 to 144 |
| Frames are checked and moved 64 at a time | 51.2, 28.2, 17.4 | 170 to 215 |
| The pacer, and reused buffers in the check of the parity (`a9ecf1c5`) | 19.2, 10.2, 13.2 | 90 to 141 |
| Both (`0eccce36`) | 12.9, 8.1, 13.5 | 55 to 90 |

My first guess was the 1,024 lookups and moves of a merge, and alone that gained nothing: the preloaded extents have little padding, and are encoded in place. In the quietest run, the worst step was the encoder's fastest.
The throttle lets a mean latency rise by 30% plus 1 ms, which for a fetch of half a millisecond is close to saturating the CPU. Repair needs that allowance, and a backlog does not.
Beside the pacer, the small steps lowered the worst step in two runs of three.

| Option | Verdict |
|---|---|
| A throttle that follows the p99 | Not built. A node has few samples in each interval, and a noisy disk would hold it at the floor, where a backlog takes over a year. |
| Fewer fragments in flight | Not built. On slow disks the encoder would not keep up. |
| **A rate for each thread, plus a share of the writes, while clients are served** | Chosen. It needs no estimate, and leaves repair alone. Merges are not paced, because they share their slots with compaction. |

**The limit of 10 ms is still missed** in one of the 18 steps of the two quiet runs, and in four of nine of the disturbed one. The higher steps are 10 s apart, like the passes; I did not find their cause.
The encoder still allocates for each read of the replica.

## What the fault tests lacked

| Fault | Before | Now |
|---|---|---|
| A crash after each step | Met by chance in the simulation | A simulation waits for each step |
| Forced recovery | No default seed of the simulation encoded; absent from the promise test | Both |
| A zone and two data disks; decommission | Only in the simulation | Also in the promise test |

The promise test has no hook for the steps, so its kills still meet them by chance. None of the new cases found a loss.

On 24 nodes, one of two runs left small objects at about 1.88 times their size after deletions, above the target of 1.85. I derived that from the total, and suspect that a pass compacted in the middle of the deletions. Garbage under 20% stays, so deletions can leave up to 2.2.

## A stalled disk and no slot

The independent record got 503 for encoded objects with one stalled disk. Two gateways had been cut off for 1.5 s, their unfinished hedges kept both slots for 16 times that, and later reads waited for the stalled disk until their deadline.
The slots had been the only protection of busy disks. The queue timeout now gives that too, so a read that is 2 s old decodes without a slot. In virtual time it takes 2 s instead of 15.
