# Erasure coding under the full load

## Problem

On 120 machines the main job writes 127 MB/s at 120,000 requests/s, and 429 MB/s at 445,000. Encoding had never run there. The limits below come from that run's counters, round trips of 20 to 60 ms, and arithmetic.

| Limit | Effect | Change |
|---|---|---|
| A pass estimated one extent at a time, in four or more round trips | At 60 ms, about 4 estimates a second for each leader, over all its extents, before a due one was queued | [Batched estimates](garbage-estimation.md#the-cost-on-120-machines) |
| Each of the two leaders requested six encodings | Twelve of 120 nodes worked, each at a few MB/s while the throttle is at its floor | The leaders together request one for each node, from the least loaded holder of a replica |
| Over 3% of padding meant a rewrite | A batch has 2.5 frames at 120,000/s, so 7% is padding. Every object would get five more copies and a second journal command | A busy leader encodes the padding that keeps the data under twice its size |
| Extents under 16 MiB were merged by their leader alone | A few MB/s for each leader, while the mean extent has 30 MB | A busy leader merges only those under 2 MiB |
| An estimate of 20% meant a rewrite | A tenth of the PUTs overwrite, and 3.5% of the frames are duplicates of hedges. A sample of 36 shows 20% for about a sixth of such extents | From 16 MiB on it takes 35%, or a measurement |
| A window had the bytes of 3 ms | 39 KB at the floor for 120,000/s: a call and a disk write for each, and a wait for the slowest of 21 disks | 8 ms during an encoding |

The price is space: about 1.91 times the objects instead of 1.79 at 7% of padding, and 1.79 at the 1% of 445,000/s. Garbage between 20 and 35% stays until it is measured.

| Option for the padding | Verdict |
|---|---|
| Count it as garbage, up to 20% | No. Lone writes of 4 to 16 KiB would take 2.1 times their size. |
| A token bucket for rewrites, or rewrites while slots are free | No. Either keeps rewrites running for as long as the load lasts. |
| Omit it from the fragments | No. An extent would need a map of about 2,000 gaps. |
| **A higher limit while the leader's extents show a high rate of writes** | Chosen. A quiet cluster keeps its figures, and the signal needs no state. |

## The first read after an encoding

A gateway guessed by the epoch whether an extent is encoded. Where an epoch has both kinds, the guess alternates. A wrong one cost two reads of deleted replicas, a proven lookup at one of two leaders,
and then the read: five round trips, for 120 gateways and 4.6 extents a second. That is 0.5% of the GETs at 120,000/s. A right one asked a nearby voter with a timeout of 20 ms, which a loaded round trip exceeds.

Repair now sends the fragments' disks to every node before it deletes the replicas, and the timeout follows the hedge delay. The hint is not sent at the switch, because retained replicas are the better source:
they are in the gateway's zone, and in the page cache. It costs each node one message for each extent: 4.6 a second here, and about 260 for 1,000 nodes that write 67 MB/s each.

What remains is inherent. A range has one fragment, so a read cannot avoid a slow node except by a decode from twelve others, and its first read misses the page cache.

## On 24 processes

`mixed` with objects of 48 KiB at 1,200 requests/s (6 MB/s written), 8 ms of delay on every link, `--encode-after 10s`, and a preload of 730 MB with 7% of padding. The 24 nodes shared four contended cores, so only the counts mean anything. One run each:

| A leader is busy from | Rewritten after 123 s | Encoded then | Backlog under 100 MB |
|---|---|---|---|
| 512 MiB in 5 minutes, which the preload missed | 923 MB | 777 MB | Not within 154 s |
| 256 MiB (chosen) | 167 MB | 1,003 MB | After 107 s |

No request or encoding failed. While all nodes worked they encoded 30 MB/s, five times the writes and about what the floor of their throttles allows. No read asked for a row hint. A lower threshold would cost small, quiet clusters their 1.79.
