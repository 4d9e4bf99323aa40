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
- **An impossible row stopped every store.** A mutant that drops the share count made a promotion miss its content row. The state machine returned an error, which fails all nine replicas at each replay, and the simulation showed three shards without a leader. Now only that version is unreadable.
- **A shard of deleted keys could not split.** The median key came from the main table, which is nearly empty if keys are deleted as fast as they are written. The search now also visits each key of the version table, with one seek for each.
- **A bare ID as the marker of a listing.** The first version used it whenever a page ended at a key's newest version. If that one was then deleted, the next page could list a version written meanwhile. Writing the checker showed it.

## `tyto restore`

It is only an S3 client: ListObjectVersions, then a conditional copy within the key or a conditional DELETE. So grants, policies and the audit log apply, and the server gained no operation.
Deleting the newer versions would need no shared content, but could not be undone. It lists twice, once to count, so its memory does not grow with the prefix. It compares ETag, headers and tags, so a second run changes nothing.
With the client and nine nodes on four cores, it deleted 59,047 keys at 4,300 a second and restored them at 2,200. A copy of a 130 MiB version took 12 to 19 ms.

## Results

| question | method | result |
|---|---|---|
| GET of a manifest with 1,000,000 versions, against one with a single version | `BenchmarkManyVersions`: nine nodes and the client on four shared cores, nine alternating rounds of 4,000 requests | Median ratio 1.00. Rounds 0.98 to 1.19, and 0.19 in the first, which directly followed the writes |
| LIST of its directory | The same | Median 0.94; 0.80 to 1.15, which is the noise of this machine |
| Writing those versions to one key | The same | 9,200 a second; 8,200 for the first 50,000 in another run, so the history does not slow it |
| Reads and writes of rows for a PUT, DELETE, promotion, restore, move or page at 500 versions | `TestWorkOnAKeyDoesNotGrowWithItsVersions` | Under 40 each |
| The main job without versioning | `tyto bench` on four shared cores, four alternating pairs of runs of 8 s | **Too noisy to show a 3% bound.** CPU per request: 140, 188, 198 and 172 µs before; 165, 178, 184 and 191 µs after. An unversioned PUT reads no further row and adds no byte to its command |
| Faults | 99 simulation seeds with versioning; one promise round with erasure coding, 57 faults, 65 splits and 36 merges | No wrong answer |
| Does the simulation see lost versions? | Three mutants on seed 24 | It fails with two. It misses the move that skips a promoted version's copy, which only the model test finds |
| OpenTofu 1.11.5, provider 6.46.0 | Enabled, Suspended, Enabled, then `force_destroy` with versions and markers | Applied, with an empty plan after each change |

## What is left

- Liveness scans all external layouts and segment rows of a key. An index by write ID would make the removal of a version cost up to 10,000 point deletes, so it would need a sweep of its own.
- A 404 in a versioned bucket costs a second call, only for `x-amz-delete-marker`. The lookup could return the marker, but its caches know only the main table.
- The loss of the configuration by the root shard alone is tested in the model, and not by a real rebuild. `TestForcedRecoveryKeepsVersionsAndDropsALostConfiguration` rolls back all shards.
