# Reading only what a small range needs

## Problem

A checksum covers 64 KiB, so a range of 256 B moved its whole block to the gateway: 52 KB on average in a trial with Lance. On a single-part object it moved twice,
because the voter that proves the record also fetched the block and sent it along. The workload `point` counted 107 bytes between nodes for each byte that a client read,
on nine nodes where over half of the reads find a replica on their own node.

## Options

| | Between nodes | From the device | Existing data |
|---|---|---|---|
| A checksum for each 4 KiB, in a new frame version | 4 to 8 KiB | 4 to 12 KiB | No |
| The storage node verifies the block, and computes a new checksum for the range | The range | 64 KiB | Yes, but the bytes are unprotected between the two passes |
| It sends the CRC's state before and after the range, from the one pass that verifies the block (chosen) | The range and 8 B | 64 KiB | Yes |

The first two rows are arithmetic. The chosen form needs no change to frames, the scanner, compaction or fragments. A node of protocol version 3 ignores the request's
two new fields and returns the block, so it needs no feature either. A damaged block is returned whole too, and is then reported like any other.

## Caching

The gateway caches the exact range, which serves footers. A block that has had 16 such misses is fetched whole, so a hot index becomes local, and the
average stays below 4.5 KiB for each range even if the block is never read again. Blocks of up to 16 KiB are never sliced: in `mixed`, they come with the record and serve every range.
Nor is a block of up to eight times the range. Without that rule, a footer of 4,000 B in a last block of 19 KB cost a second call, and a test of the delivery with the record failed.

The same table of miss counts keeps a range of 256 KiB to 4 MiB out of the cache until its second miss. Cloning its blocks, with the page faults
and collections that follow, was 7% of the CPU in `scan`, and most repeats arrive at another gateway.

## The store's cost for a small read

A read from a file took 33 µs in `mixed`, half of it in opening: a `stat` of the disk's directory, an `os.File`, and two passes through the disk's gate.

| Option | Outcome |
|---|---|
| Keep files open | Not built. A disk has 12 spare descriptors and, at 2 PB, tens of thousands of extents; the hot ones are served by the caches. |
| Read on the connection's goroutine with `RWF_NOWAIT` | Not built. tmpfs refuses the flag, and on ext4 a miss may start I/O on the goroutine that also carries Raft's messages. |
| `open`, `fadvise`, `pread` and `close` on a bare descriptor, in one pass through the gate | Chosen. Any failure repeats the read on the general path, which classifies it. `FADV_RANDOM` stops the kernel's read-ahead. |

## Measurement

`point` on nine nodes: 1.38 bytes between nodes for each byte read, the lookup of the record included, against 107.
On a real disk, with cold data, one run each of the release and of this change:

| | release | now |
|---|---|---|
| `point`: bytes between nodes for each read, with all background messages | 29,600 | 820 |
| `point`: device bytes for each read | 70,500 | 68,500 |
| Random objects of 10 KiB: device bytes for each read from a file | 14,200 | 13,900 |

So read-ahead was not multiplying random reads on this kernel, as I had assumed. It starts only near pages that are already cached. The gain in CPU from the shorter path was not measured by itself.

## The layout of a long file

A layout of over 1 KiB is not in the record. That begins at about 100 MB, or at a dozen parts. Each range of such a file read its layout at the shard's leader, with a quorum round of its own.

A cache by revision does not work, because a move in a layout row leaves the object's revision alone. An outdated location is harmless, since the read fails and is resolved again, except that the
download would pin the wrong extent. So an entry lasts 2 s, a fifth of the time that compaction leaves for pins, and covers 128 MiB. An engine reads a file's ranges within seconds.

`point` on four files of 200 MB, nine nodes on four cores, three alternating runs. With so few files nearly every read hits, so this is the most that it gains.

| | requests/s | CPU per request, µs | calls per request |
|---|---|---|---|
| Without | 7,290, 5,890, 7,290 | 431, 535, 408 | 3.2 to 4.1 |
| With | 11,390, 12,020, 11,770 | 254, 235, 236 | 1.1 |

A file's first range at each gateway still costs that read. The voter could instead send the range's segments with the record.

## What remains

The device still reads 64 KiB for each range. That limits an NVMe disk of 3 GB/s to about 45,000 such reads a second, a tenth of its rate at 4 KiB.
Only finer checksums on disk remove that. The states at each 4 KiB of a block could follow the frame's key without moving a block, at 0.1% of the space.
A read from fragments moves the whole block.
