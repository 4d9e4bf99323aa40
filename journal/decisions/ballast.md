# A ballast keeps a full disk in service

**Problem.** [At a real `ENOSPC`](../bugs/full-disks-refuse-reads-and-deletions.md) the journal stopped, and with it every read. Freeing space takes space three times:
a DELETE is logged and flushed, Pebble compacts before its tables shrink, and compaction copies the live frames of an extent before it deletes it.

| Option | Result |
|---|---|
| Serve reads from a store that cannot write | Each election and each restart writes. It also frees nothing. |
| One file for the journal, deleted at the first `ENOSPC` | The program that filled the disk takes it at once, and nothing is left for a restart or a second filling. Partly live extents still cannot be compacted. |
| Allocate the reserve itself | It costs no capacity, but every full cluster would then run at `ENOSPC`, and `df` would show none of the reserve. |
| A fixed 1 GiB | `tyto dev` and the tests put dozens of disks on one file system. |
| **A further file, sized by the disk's contents, and released by the write that needs it** | Chosen. |

Only the last was built. The release is in the gate of `internal/disk`, so the log, Pebble, the map, the labels and the extents all have it, and none of them sees the error.
A sync is never repeated. The file's length is the only state, so a restart needs no recovery.

| Rule | Reason |
|---|---|
| The excess of a release, and the space of each removed file, return at once | The first version released 64 KiB for a write of 4 KiB and refilled four times a second. A program that kept writing drained 1.6 MiB within 600 deletions. |
| The ballast counts as free space only after the disk has lost half of its reserve, and then only up to the reserve | Compaction then plans as in any full cluster, and ordinary full clusters behave as before. The disk stays full for clients. |
| That lasts until the reserve is free again | Otherwise the first compaction would leave too much space for the ballast to count, and too little for the next one. |
| Segments take 1/16 of the space, and the retained log a quarter | An idle store's segments double to 16 MiB, with one spare and four for reuse. That exceeds the whole ballast of a small disk. |
| A compaction of Pebble fails alone when a quarter is left | Its output can be as large as the store. Level 0 grows meanwhile, so writes stop at 1,000 sublevels instead of 100. |
| A leader refuses new records when half is used on so many voters that the rest are no majority | The data disks say nothing about a journal disk, and empty objects need no data disk. One full voter must not stop writes. |
| It removes those commands from a batch, and proposes the rest | A gateway batches DELETEs with PUTs, so clients that retry their PUTs would starve the deletions. |
| A store moves when a quarter is used | A store used to move two minutes after it failed. With a ballast it never fails, so writes would have been refused for good. |
| It never shrinks | A ballast that followed the data downwards freed its space some seconds after an encoding, so the free space changed without any write. |
| An operation with a path gets an inode before any bytes | The first version chose by the free bytes. With neither left, it drained the bytes and released no inode, and every request got 503. |
| Fences get only half of the inodes | After a restart of all nodes, the fences of the open extents took all 64 inodes of the first version, and six stores failed. |
| A refill halves its step after `ENOSPC` | The first version allocated all free bytes at once, [which XFS refuses](../bugs/ballast-drains-on-xfs.md). |
| It is allocated only once a downgrade is refused | The first version [took the reserve of a node that then returned to 0.4](../bugs/upgrade-of-full-cluster-takes-the-reserve.md). |
| The directory is `reserved-space` | It was `ballast`, which collided with the file of that name that a test script, like an operator, puts on a disk. |

**Measured** on nine processes with tmpfs disks of 200 MiB, while another program took every free byte each 20 ms, on a saturated machine. In each of two fillings:
2,000 deletions of long keys, a kill and restart of all nodes, reads, a listing, and the deletion of three objects in four. Every request succeeded, and PUT got 507.
At least 6.3 MiB of each ballast remained, and 2.2 MiB on journal disks of 64 MiB. Once that program had stopped, writes resumed after 12 to 39 s.

A corrupt replica and a corrupt journal store were both repaired on disks without a free byte.

**Limits.** A program that keeps writing also takes what the deletions free beyond the ballast. Deletions add tombstones, so a store whose live rows exceed about a quarter of its ballast
can use it up before Pebble can compact, if no extent on that disk is freed meanwhile. A replacement for a corrupt store must fit beside the old one.
