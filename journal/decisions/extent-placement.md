# Which zones take the four synchronous copies

## Problem

Four copies in two zones survive a zone and one disk. A zone and two disks need the fifth copy, which
lags. The starting design leaves the pair of zones open and allows a lag of 60 s.

## Options

| | Remote transfers | Zone and two disks fail during the lag |
|---|---|---|
| The gateway's zone and one other, with its own node as a replica | 3 small, 1 large | If the gateway's zone fails, the unsent bytes fail with it. |
| The two other zones, with the fifth copy on the gateway's node | 4 small | If the gateway's zone fails, four copies remain. If another fails, the gateway still has the bytes in memory and a local disk. |

These are counts, not measurements. I chose the second. It costs one more small message for each batch
and one more copy across zones. Readers in the gateway's zone ask its node, whose block cache has the
object before the fifth copy is on disk, so the lag costs them no second hop.

On twelve machines, a zone was cut off and two disks of another failed within 0.7 s, at 6,000
requests/s: no error, and all 60,358 keys read back.

## What failed

**A hedge corrupted the fifth copy.** Frame headers are checksummed for their location, and a hedge
stamps the batch again for the standby. When the first extent won after all, its fifth copy got the
standby's checksums. Reads did not notice, because they verify blocks and not headers. The test of a
zone and two disks on real processes did: an extent stayed at 0 intact copies, since its only
reachable replica failed verification at the last batch. No unit test had let the first attempt win.
`TestAsyncReplicaIsIntactWhenTheFirstExtentWinsAHedge` does now.

**Standbys that differed only by node.** With a zone down, a failed disk and the extent table
unavailable, a write failed in one of five runs of the unit tests: two of the three standbys of the
remaining pair could share the failed disk. Spreading them over disks as well leaves two of three usable.

**Random placement is uneven with few extents.** After 14 GB of large writes on twelve nodes, the
nodes held 3.5 to 7.2 GB. The map has no usage figures, so placement cannot correct this yet.

## Departures from the starting design

- Extents close after 30 s, not only by size, because repair completes a missing fifth copy only
  once the length is final.
- An open extent can be *stopped*: its length is final, so it can be repaired, while a slow upload
  keeps compaction away from it.
- Scrub and the removal of orphans run on the node that has the disk, not on the table's leader. The
  node reads the row while it has exclusive access to the replica, so a late delete request from a
  deposed leader cannot remove a copy that has been listed again.
