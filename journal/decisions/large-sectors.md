# A disk with sectors above 4 KiB is refused

## Problem

Extents and the journal's log are written with direct I/O in multiples of 4 KiB. On XFS over a device with 16 KiB
sectors the kernel answers `EINVAL`, which the disk's gate listed as harmless. No PUT failed, because the writer moved to other
extents. But four of five new files on that disk stayed empty, repair failed on it forever, `tyto_node_disk_failed` stayed 0,
and no log named the error.

## Options

| Option | Result |
|---|---|
| Fall back to buffered I/O, or read, modify and write the sector | It works until a power loss. An append of 4 KiB rewrites up to 12 KiB of acknowledged bytes. A torn sector then destroys them, on all disks of a zone at once. In the log it damages frames before the last one, which the replay must treat as corruption. |
| Pad each append to the sector | The replicas of an extent are byte-identical (I10), so every writer would pad to the largest sector in the cluster, and repair would need the same for old extents. A lone 4 KiB object takes 16 KiB in five copies, and so does each log frame. It also changes both formats. |
| Refuse by `STATX_DIOALIGN` | Linux before 6.1 does not report it. From memory, and not tested: OpenZFS reports its record size there, although it accepts 4 KiB. |
| **Try a write, and refuse on `EINVAL`** | Chosen. `STATX_DIOALIGN` supplies the number in the message. |

Such devices are rare, and most can be formatted with 4 KiB sectors.

## Design

`EINVAL` fails the disk wherever it occurs. A data disk is probed when the extent store opens it, which is after it has a label
and an ID, so `tyto status` lists it as failed. The log needs no probe: each start writes the header of a new segment.

One `EINVAL` is no fault. After a short read, Go's `ReadAt` reads again at the unaligned end of a truncated file, and a file system
that checks the alignment before the length refuses that. It is returned as the end of the file.

A file system with blocks of 16 KiB on sectors of 4 KiB accepts the probe. A device that has larger sectors internally and reports
4 KiB must itself keep the neighbouring bytes through a power loss.
