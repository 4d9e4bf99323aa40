# One account of space

**Problem.** The rules for space were written for five copies, where every evacuation frees more than it writes. With erasure coding, [deletions filled the disks](../bugs/deletions-expand-encoded-data.md).
The goal: no background work takes a cluster from accepting writes to refusing them, except repair, and none starts that cannot finish.

## The design

The account is the disks' free space. No node keeps a ledger that another must trust: a leader plans from the map, and each store enforces the floors. R is a disk's reserve.

| Writer | Plans to leave | The store stops it at |
|---|---|---|
| Decommission, rebalancing | 1.5 R | R |
| Repair | R | R |
| Clients | | R, less what background work has borrowed |
| Encoding, on a disk without a replica of the extent | 5/8 R | 5/8 R |
| Evacuation, on a disk that is not full | 1/2 R | 3/8 R |
| Evacuation of fragments, on a full disk | 3/8 R | 1/4 R |
| Other evacuations on a full disk; other encodings, and all of a rewrite's result; seals | 1/4 R | 1/4 R |

Each step may go deeper than the one whose result it must clean up. The former code had encodings (1/2 R) above the evacuations (1/4 R) that needed them.

**Borrowing.** A disk counts background bytes as free until as many are deleted from it. So compaction can use the reserve of a disk that has 1 MiB to spare, and that disk still takes the 1 MiB.
The credit leaves clients at most R/8, which bounds how far they can add to a reserve that is in use.

**Expansions** count against the leader's share from their start until a later pass has seen their copies encoded. The count comes from rows, so it survives a change of leader.

## Options

| Option | Result |
|---|---|
| Use no reserve while the cluster accepts writes | Not built. An idle cluster with 1 MiB to spare would never free anything, and a busy one would reach 507 first. |
| Credit that expires, without the bound of R/8 | Not built. Clients could fill every disk to the journal's reserve, after which no extent fits. |
| Start each expansion as soon as it fits | Not built. By calculation the copies keep the disks full until the gain exceeds them, which in the script is near the last of 36 extents. With batches, PUT resumed within 23 s. |
| Count retained replicas against the budget | Built first. Eighteen disks of 128 MiB were filled with 1,107 MiB of objects, and a third was deleted. The free space rose from 39 to 180 MB in two minutes. There the window began to apply, and each 35 minutes would have freed about 11 MB of the remaining 550. Retained files are deleted before a disk fills, so they no longer count. |
| Encode with a narrower code during an outage | Not built. The code is permanent, and the outage is not. |
| Encode the copies of encoded data with `--encode-after 0` | Not built. They share extents with data for which the operator has asked for five copies. |

## Wrong guesses

- **That an evacuation which frees space is harmless.** Its deletion waits a minute for a silent node. In one of 14 simulation seeds, with the code 2+4, the copies reached the journal's reserve meanwhile, and a PUT got 507.
  That gave the floors for disks that are not full.
- **That a full cluster has its reserves.** Clients take what an encoding frees, while its fragments stay in the reserves of other disks. With the floor of encodings at 1/4 R in the store, the disks of
  the cluster above had 41% to 127% of R. An expansion that needed a placement above 1/2 R could then have waited for ever. It now needs one above 1/4 R, since the deletion of its source makes room for its fragments.
- **That one floor serves every fragment.** With 5/8 R for all, the same fill stopped at 606 MiB: two disks of one zone reached it, and nothing more was encoded. A disk with a replica of the extent gains
  from its encoding, so it may go deeper.
- **That the lower threshold of garbage can end with the last full disk.** With short extents and the credit, that was after a few evacuations. In one of three runs of an older script, compaction
  stopped with 90 MiB free on nine disks, of which 46 were reserves. The threshold of 20% now lasts until every disk has 3 R (`TestNearlyFullClusterKeepsTheLowerThreshold`).
- **That short extents cost no speed.** In that script an extent then had 2.5 MiB instead of 6, and still exceeded a share of a quarter, so one ran every 12 s. One of three runs freed 27 MiB in two minutes.
  Evacuations that free space now divide the whole capacity among the leaders.
- **That the estimate suffices without an encoding.** Only the extents whose samples overstate the garbage would start, and each would take space. They are measured first.

## What remains

- The credit is in memory. A node that restarts while it holds borrowed bytes reports that disk as full until they are deleted.
- A mass deletion in a small cluster can fill the disks to 95% with retained files, which ends the retention of some.
- A disk that refuses an evacuation's append is avoided by that node's client writes too, for a few seconds.
