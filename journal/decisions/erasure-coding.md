# Erasure coding of cold extents

## Problem

Five copies of 2 PB are 10 PB. Writes must keep their replicas, so only a background step can lower that. The step deletes copies,
and the extent table that records it can be lost or reverted by a forced recovery. [The manual](../../docs/erasure-coding.md) has the rules; this entry has the reasons.

[An independent test](../reviews/erasure-coding.md) lost no data within the guarantees, and bounded the decodes. [A later entry](erasure-coding-by-default.md) has what it then took to make encoding the default.

## Codes

All survive a zone plus two disks. Speeds are for one core of a shared machine (`go test ./internal/erasure -bench . -cpu 1`). Encoding includes the decode that checks the parity.

| Code | Space | Needs in each zone | Encode and check | Decode of 64 KiB | Reads for a decode | Row |
|---|---|---|---|---|---|---|
| Five copies | 5 | 2 nodes | | | 1 | under 100 B |
| 2+4 | 3 | 3 disks | 2.7 GB/s | 12 µs | 2 | |
| 8+7 | 1.875 | 6 disks on 3 nodes | 7.5 GB/s | 12 µs | 8 | |
| 12+9 | 1.75 | 8 disks on 4 nodes | 5.8 GB/s | 21 µs | 12 | about 330 B |
| 30+18 | 1.6 | 17 disks on 9 nodes | 2.8 GB/s | 92 µs | 30 | |

The arithmetic is no limit: the customer's 8 GB/s need 1.4 cores in the whole cluster. The limit is the bytes of a decode. With a zone down a third of the reads decode, so
cold reads move 3.3 times their size with 8+7, 4.7 times with 12+9 and 10.7 times with 30+18. The last would save 9% of the space for 2.3 times that traffic and 2.3 times the files, so the widest code is 12+9.
The format admits 64 fragments, and `maxFragmentsPerZone` is the only change for a wider one.

A local parity in each zone would keep repairs inside the zone, for three more fragments: 2.0 times instead of 1.75. Partial sums bring the bytes across zones to one fragment
without that space, where a plain rebuild of 12+9 takes six. Measured: 257,656,872 bytes for 257,908,736 rebuilt.

A node holds at most two fragments, also where it has twelve disks. Otherwise a zone plus one node, which five copies survive, would make data unreadable.

## Decisions

**Fragments are not `Row.disks`.** The `Layout` interface had been prepared for rows whose disks hold fragments. That fails in the states that matter: during the
switch, and after a restore, a disk has both a replica and a fragment, and a length or a damage report could mean either. So `disks` stays the replicas, and may be
empty. Every existing rule about them, such as listing a returned replica again, holds unchanged for an encoded row. Three methods of `Layout` concern the fragments.

**The name is the description.** A header would be one sector whose loss hides an intact file, and it would need the checksums before the content is written. The name has the
extent, the attempt, the length, the code and the index, and seeds every sector's checksum. A directory for each last byte of the ID lets a leader ask for the fragments of an extent without knowing the attempt.

**A final name means verified content.** A restored row trusts the files that it finds. If an attempt that had read a corrupt replica could leave complete files, a later
restore would adopt them. So files are partial until the whole attempt is verified.

**Two reads of the replica.** Contiguous data fragments start inside frames, so the windows that are encoded together cannot be verified where they are read. Holding an extent in memory takes 256 MiB.
Reading the fragments back through the network costs 1.9 times the extent. Instead a verified scan of the local replica gives the checksum that each data fragment must have, and each disk compares its file with a checksum itself.
An encoding reads 2 bytes locally, sends 1.75 and reads 1.75 back for each byte.

**Sectors of 4 KiB have checksums,** at 0.1% of the space. Parity has no frame checksums, and a unit of 64 KiB would make a read of one stored block fetch two units.

**The drop belongs to repair,** not to the attempt. A crash after the switch then needs no recovery of its own, and the same step drops a surplus fragment or a replica that has returned.

**One rule places fragments.** `SelectPlaced` takes fragments in order while indexes and devices are distinct, a zone has under a third and a node under two. A placement is full if all
indexes are selected; repair adds what makes the selection grow, and drops what is not selected. A move, a decommission, and a fragment that was rebuilt in the wrong zone during an outage need no rule of their own.

**Too few disks.** When a decommission leaves no placement, compaction rewrites the extent, which needs no decoder in the path that restores replicas. A failed node does not trigger that, because
it would multiply the space by 2.7 just when there is less.

**Padding decides the figure for small objects.** 8+7 with sector checksums and 90 B of framing on 4 KiB takes 1.92 times the payload, which leaves 4% below 2.0. A lone 4 KiB write is half padding. So an extent with over 3% of padding is
rewritten first, which the weights of its sample show exactly. That costs a journal command for each object. `Row.is_merged` ends the rewrites: without it, frames of under 100 B, or extents that a full disk closes early, would be merged forever.

**Cold extents are compacted at 20% garbage,** not 60%, at which they would take 4.7 times their live bytes. Each freed byte then costs four copied ones.

**The first read of an extent** asked two former replicas, then the table, then the fragment: four round trips instead of one. With 8 million extents nearly every cold read is a first one. A gateway now
remembers the newest epoch in which it found an encoded extent, and reads the row first below it, which makes two. A lookup that finds replicas, or fails, lowers that epoch, so without encoding nothing changes.

## Reads and the main job

The targets are 1.2 times the latency of replicas for a healthy range, and 3 times for a degraded one. `BenchmarkColdRanges` gave these ratios of medians, in one run each on four shared cores, so differences of a tenth are noise.

| Build | Healthy: 256 B, 64 KiB, 1 MiB, 8 MiB | Zone down |
|---|---|---|
| Responses allocated for each read | 0.94, 1.03, 1.43, 1.11 | 1.65, 1.54, 1.62, 3.69 |
| Pooled and sealed buffers, as for replicas | 0.91, 1.10, 1.18, 1.14 | 1.13, 1.18, 1.32, 2.96 |

So the medians are just within the targets where zones are equally near and the row is cached. The healthy 90th percentile of 1 MiB is not, at 1.7. The later delay of the decode is aimed at that, and has not been measured.
A first read, or a real distance between zones, adds a round trip, and so misses the healthy target for short ranges.

Twelve processes on four cores served `mixed` at 2,500 requests/s for five steps of 20 s, once without encoding and once with `--encode-after 1s`. No answer was wrong.

| | CPU per request | GET p99 | PUT p99 |
|---|---|---|---|
| Without | 925 to 970 µs | 13 to 14 ms | 17 to 21 ms |
| With, from the second step on | 968 to 1,016 µs | 15 to 23 ms | 22 to 31 ms |

That run ended with 264 MiB encoded and 164 MiB due. It does not show that encoding keeps up, nor that the main job stays within its limits, which it missed there without encoding too.

## Wrong guesses

- A test that cut the power after the replicas were deleted still read the object with too many disks lost. Deletions are not synced, so the replicas had returned, and the test proved nothing about fragments. It now cuts the power first.
- The backlog never reached zero in simulations that lose a zone. It counted extents whose seal had missed a failed disk, which stay as they are for seven days.
- A range of a slow disk was decoded at once. That is twelve more reads for each one, on disks that are probably as busy, so a decode now waits for twice the delay of a hedge.
- The orphan check listed all of a node's fragments at once, in the loop that checks replicas. At 1.3 million files that is hundreds of megabytes and 18 hours.
- Assessing an encoded row takes 20 µs, against 4 µs for replicas. The scan's pace counts that, so a leader with 500,000 rows notices a loss after up to two minutes.
- `tyto dev` gives 2+4 on nine nodes, because the disks of a node share a device.

## What stands in the way

- **Bytes move twice.** A merge or a compaction of cold data writes five copies, and encodes them after the extent closes. The deletion of half of 0.6 GB raised the disks from 1.2 to 3.2 GB before they fell to 0.6.
  Writing fragments directly needs a writer that holds a whole extent.
- **Read frequency is ignored.** An old, busy extent is encoded too. Its blocks stay in the caches, but its misses go to one disk, in another zone two times in three.
- **A first read takes two round trips.** One needs the fragments' disks in the record, and so a journal command for each object.
- **Decoded blocks are not shared** between gateways, and a large degraded read does not use partial sums.
- **A fragment that compaction could not delete,** because its node was down, cannot name its frames' owners. It takes a scan of all records for each 1,024 extents.
- **Codes are never widened.** An extent keeps its code after the cluster has grown, until it is compacted.
- **A rebuild does not resume,** and one bad sector rebuilds the whole fragment.
- **A restored row has no checksums of whole fragments.** If it has kept its sample it is not rewritten, and its rebuilds rely on the checksums of sectors.
