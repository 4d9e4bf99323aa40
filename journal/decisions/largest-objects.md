# Keys with very many segments

## Problem

Two costs grew with all the segments of one key.

- **An upload of 10,000 parts of 5 GiB could not be completed.** Each part has 1,280 segments, 470 MB of rows in all. Listing them took 8 to 11 s of CPU, and the
  completion then rewrote them as layout rows in one entry, on nine voters. From 6,000 parts on, every attempt timed out.
- **Compacting many uploads of one key took quadratic time.** A frame does not name its upload, so each batch of 1,024 moves was applied to every row of every upload.
  With 32 uploads of 10,000 parts, the median PUT of the shard rose from 5 to 610 ms.

## Completion

| Option | Why not |
|---|---|
| Skip the segments while decoding, and copy rows as bytes | The apply still reads and writes 470 MB on each voter. |
| Pack segments by runs | Ten times smaller for one uploader, but parts that are uploaded in parallel interleave, and then have no runs. |
| A new table for segments | It takes the last free table, and every reader that compaction relies on would have to learn it (I12). |
| **Segment rows in the part table** | Chosen. |

A part above 2 KiB (about 220 MB of data) stores its segments in a second row of the part table, under a key that no upload can have. The listing and the
completion see only the short rows. Every row of that table already counts as a reference, so liveness, the reference scan and moves needed no change, and a forgotten deletion would
leak bytes instead of losing them. The price is that the bytes of a replaced object with such parts stay live until the sweep of layouts, ten minutes at most.

## Moves

The liveness check already reads the row of each live frame. It now returns that row's key, and the move reads only that row. If the frame has left it, because its upload
has completed or ended in between, the command reports a conflict, and the client looks the frames up again.

The check itself still passes over every row of the key, outside the apply. It decodes only those that contain the extent's ID as eight bytes, or that have a requested write ID.

## The reference scan

A page has 2 s, and ended only between keys, because a completion passes segments between a key's rows. So the scan could never have passed such an object.
Segment rows take no part in that, and a page may now end after any of them.

## Measurements

Nine voters in one process with disks in memory, one run, 10,000 synthetic parts of 1,280 segments:

| | before | after |
|---|---|---|
| Listing of the parts | 8 to 11 s of CPU | 7 ms |
| Completion | never reached | 15 ms |
| Layout of one range | | 0.4 ms |
| Liveness of one frame | | 0.6 s |
| Move of one frame | | 0.9 ms |

With the 32 uploads on nine processes, the median PUT took 7 ms before compaction and 6 ms during it, at 2.0 and 1.5 cores (one run).

## What remains

- Liveness, and the list of one key's extents that precedes a deletion after a loss, still pass over all rows of the key within 2 s or fail and are repeated. The latter
  decodes them, so by the listing's former cost it fails from about 10 TB.
- A GET of a whole object loads its layout before the first byte, one call for each 4 GiB. Ranges are not affected.
