# Batching and syncing small appends

The linger described here has been [replaced](small-writes.md#messages-at-a-low-rate).

## Problem

A PUT needs four synced appends, and a sync of a growing file costs 200 to 420 µs of CPU on the
development machine. Plain buffered writes reach 263 MB/s there and direct writes 1,350 MB/s. These
figures were measured before the project began; five copies of 20,000 small PUTs a second are 900 MB/s.

## Choices

**Direct I/O with padded batches.** Each batch is padded to 4 KiB by a padding frame. Rewriting the last
partial sector would save about 2 KiB for each batch, but a torn write could then damage acknowledged
bytes. Bare zeros as padding would make a zeroed header look like padding, and compaction would skip live
frames. Pre-zeroed files sync for less CPU but write every byte twice. I built none of the three.

**The last 64 MiB of appends stay in memory**, since direct writes leave nothing in the page cache and
new objects are read at once.

**One batch in flight for each lane, and a linger.** After a batch of n frames, the next starts at least
n - 1 ms after it, up to 6 ms. A lone writer never waits. Without the linger, a fast disk makes
batches small exactly when syncs take most of the CPU.

## Measurement

`ingest` at 15,000 PUT/s for 4 s, nine nodes on one 32-core machine at a load average of 80 from other
work, alternating:

| | Server CPU for each PUT, µs | Frames in a batch | PUT p50, ms |
|---|---|---|---|
| No linger | 616, 445, 510 | 9.8, 15.5, 13.2 | 23, 272, 39 |
| Linger | 514, 567, 557 | 16.6, 14.9, 10.4 | 958, 618, 18 |

This shows no effect: on a saturated machine a batch takes longer than the linger anyway. The gain on a
quiet machine is reasoned and not measured. `lingerPerFrame` in `lane.go` is the value to vary.
