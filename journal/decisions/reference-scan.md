# A deletion proof that does not parse the file

## Problem

`TestPromises` with seed 1 failed on "damage is repaired": for two minutes, every scrub reported failed replicas. The logs named 22 files
on four nodes, each 46 or 47 times. No row listed them, and no copy verified one of their headers or keys. The test corrupts whole disks, including
files that await deletion. The [proof for an orphan](orphan-proofs.md) asks the shards of the frames' owners, so it could never finish.
That leak was known and had been taken for rare, without a measurement.

## Options

| Option | Verdict |
|---|---|
| Do not count such files as failed | Hides the leak, and leaves a referenced file with one copy. Not built. |
| Record that compaction deleted the extent with a proof | Covers neither tails, lost rows nor older orphans, and the records need their own collection. Not built. |
| An index from extents to keys | Adds a row to every write, for a rare event. Not built. |
| Fence every shard and scan all records | Chosen. It needs nothing from the file, and costs nothing until it is needed. |

Each page checks its fences in the same request that reads the records, and resumes by key, so splits and merges leave no gap. A page
covers the uploads, object and layout of a key together. Three scans, one for each table, would depend on their order to see an upload that completes.

The cost at 10 billion objects is an estimate: 2.4 million pages, and at an assumed 2 µs for each record 11 hours with the pauses, for up to 1,024 files.
A scan has one request in flight for half of the time. Nodes do not share scans, so 120 that scan at once use at most half a core for each node on average.
The position is in memory: a node that restarts more often than a scan takes keeps its damaged garbage.

## Wrong guess

Restoring an empty row, as for any referenced orphan, was not enough. Repair found no owner for the damaged frame, took it for a torn write,
and recorded 8,192 of 16,384 bytes (`TestReferenceScanRestoresTheRowOfAReferencedFrame`, five of five runs). After a scan has found
a reference, the row gets the length of the file.
