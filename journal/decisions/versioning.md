# Versions: the newest stays where it was, and older ones share rows that never move

**Problem.** Undoing one `rm --recursive` took a second cluster. A review of the code listed what versions would break: compaction knew only three tables, a layout's key
had no version, a frame had one reference, liveness decoded all rows of a key, and an unversioned PUT reads nothing, which must stay so.

## Rows

| row | table | written |
|---|---|---|
| Current object | main, as before | by every PUT |
| Current delete marker | version, under one fixed key | by a plain DELETE |
| Noncurrent version or marker, without segments | version, by descending sequence number | when it is replaced |
| Version ID to sequence number | content | when it is replaced |
| One part, by its write ID | content | when its version is first replaced or shared |
| External layout, by content ID | content | by the PUT or completion |
| Share count | content | by a restore |

A key that is written once, as a lake's data files are, has one row with or without versioning.

## Options

| question | rejected | chosen |
|---|---|---|
| Who picks the ID | The shard, so that the ID is the row's key. A session keeps only the status, so a gateway that loses a reply could not report the ID. A time from the gateway as the key: a hot key has writers whose clocks disagree, so the shard would refuse many. | The gateway: the ID is the write ID, and an index row finds the version. |
| Where old segments are | In the version's row. A restore then gives a frame several references, and a move must find all. | In rows of their own with a share count. A promoted or restored version has a copy in its record, which the move of that row updates. |
| How liveness finds a frame among a million versions | An index by extent, which every move would have to maintain, and which does not find the source of a lost move. | By the frame's write ID. Samples gained that field (18 bytes for each of 48 frames). A frame without it falls back to a scan of the key, so the answer is always exact. |
| Reading two tables | Ordering the reads, as the older tables did. A promotion passes a version back, so no order works. | A Pebble snapshot, for background queries and version reads only. |
| Finding the newest version of an absent key | A seek in the version table, which steps over every deleted row of the key. | A point read of the fixed marker key. |
| Continuing a listing whose last version was deleted | The ID alone, which no longer has a position. | The marker carries the sequence number. |

## Traps

- **A move that finds nothing.** Compaction locates a frame in the current record, a PUT replaces that record, and the move arrives. Without versions, "not found" means dead, and the extent is deleted. In a versioned bucket the shard now answers with a conflict, and the client locates the frame again.
- **A lost configuration.** A forced recovery of the root shard can lose PutBucketVersioning, while the object shards keep their versions. Unversioned commands would then leak content rows and break the order of versions. Each shard therefore remembers the buckets in which it has kept a version, and treats them as suspended. That costs an unversioned PUT one map lookup. No read depends on the configuration, except for the header `x-amz-delete-marker` of a 404.
- **Dates go back.** Deleting the newest version promotes one with an earlier `Last-Modified`. Its record gets `promotion_time`, and a date between the two counts as modified.
- **A thousand long objects in one entry.** An object from before versioning has its layout in the old table, and up to 10,000 rows are copied when it is replaced. After 20,000 rows, the entry's remaining writes get `SlowDown`.
