# Review of the consensus and coherence code

A model that wrote none of this code read `journal`, `coherence`, `metadata`, `control`, `node` and `rpc`
against I1 to I8, I12 and I13. It compared the use of raft v3.7.0 with the source of `Step`, `hup`,
`stepFollower`, `maybeSendAppend`, `appliedTo` and `switchToConfig`, and that of Pebble v2.1.7 with
`ingest`, `AsyncFlush`, `NextPrefix` and durable-only iterators. Each fault below was observed before its fix.

## Faults found and fixed

| fault | effect | fix | test |
|---|---|---|---|
| A snapshot was checked for overlap on arrival, and installed after the worker's queued entries. If those held a split that the snapshot had merged back, two replicas owned one range. | Removing the absorbed replica deleted the other's keys. That voter silently lacked acknowledged writes, and would have served 404 as a leader. | The check is repeated at installation. | `TestSnapshotDoesNotOverlapAShardThatAQueuedSplitCreates` |
| A learner learned of its promotion only from a leader. The library never lets a learner campaign, and it refuses a vote to a shorter log. | If the leader dies in that window with a zone and a disk, and the learner has the longest log, no election succeeds. The test shows the learner's side only. | A report of a newer membership commits the log up to its position, if the log has that entry. | `TestLearnerWithoutALeaderLearnsOfItsPromotionFromAReport` |
| A rebuild ignored frozen shards. From a survivor that had missed the split, it took the frozen shard's range. | The frozen replica deleted itself, with acknowledged writes that were still available. | A frozen shard bounds its left neighbor, which then absorbs it. | `TestRebuildFromBeforeASplitAbsorbsTheFrozenHalf` |
| A rebuild from survivors that had missed a merge kept the old range. | The absorbed range had no shard. | The range grows to its newest known end, without keys. | `TestRebuildFromBeforeAMergeOwnsTheMergedRange` |
| Snapshots had no rate limit. | They competed with the log's disk and with large objects. | 128 MiB/s per store in each direction. | `TestLargeSnapshotIsPacedInBoundedMemory` |
| `guardedFS` passes "does not exist" to Pebble, which retries a flush without backoff. | With its directory deleted, `Close` spun until its timeout, and in virtual time forever. Found by a wrong cleanup order in the snapshot test. | A background error discards all later writes. | `TestStoreClosesAfterItsDirectoryIsDeleted` |

A snapshot of 512 MiB (133 files, real disks, memory network, concurrent writes) took 4.2 s of virtual
time, and the live heap of both ends together grew by 23 MB. At 128 MiB it grew by 22 MB. The rate is a
choice: its effect on foreground latency was not measured.

Rejected: rebuilding the absorbed shard from its own stale replicas. They delete themselves as soon as the
directory shows the merge, and if the left survivor's log holds the merge, two rebuilt shards overlap.

## Six voters after a restart

This is inherent in I3. Suppose that an entry is on the four lost voters and the restarted one, whose disk
was rolled back. The five survivors then look exactly as they do when no such entry exists. A leader that
stayed up does not help, because the same five could have elected another. Serving would be a stale
answer in the first case, so only an operator can decide. `docs/guarantees.md` and the README say so.

## Checked by reading, and found sound

- **Leases.** Vote silence is measured after the term has risen. A resignation claims ended leases only
  after `serveAfter`. A grant that races a revocation fails on the reset stamp, and its renewal carries the
  invalidation. A split or merge suspends until it is applied, and a later leader applies it first.
- **Skipping recovery** for a shard that was split off after the store started, by the entry or by a
  snapshot. The floor covers every entry committed before the start, also after more reports lower it, and
  a tombstone marks any earlier replica of the same process.
- **Deduplication, fences and bucket markers.** A split copies them. A merge takes the union, and drops a
  session that either half may have evicted. Map iteration decides no result, and neither does the upload cache.
- **Log truncation** uses only flushed state, and range changes are flushed before a later ingestion. An
  applied position beyond the synced log resets the log. A commit index is stored with the entries that need it.
- **Segments.** A reused file's frames have another segment number. A torn first frame removes only the
  last segment. A frame that a killed process left unsynced is synced before the replay.
- **Buffers.** Only the bulk class is pooled, and a buffer returns to the pool only for extent appends and
  reads. An append handler waits for its write. Raft entries, snapshots and merges are never reused.
- **Wrong guesses.** A key in a shared validation does not alias an HTTP buffer: `s3` copies the path.
  No row of an object can fall beyond a split key, and no key encoder appends to a command's memory.

## Known and not fixed

These come from reading, and have no test. The first two were fixed later; see `known-faults.md`.

- The marker of a deleted bucket stays in its shard forever: 27 bytes on disk and one map entry. About
  48,000 of them keep a shard from merging.
- If `tyto recover --accept-data-loss` rebuilds the root shard from an old survivor, the cluster map can
  move back, with its ID counters and its epoch. Nodes that hold a newer map are not consulted.
- Pebble holds its commit pipeline during an ingestion, and a snapshot's first file spans the state rows of
  other shards. So each installation delays every shard of the receiving store by about one flush.
- A shard with no surviving replica cannot be rebuilt, so its range stays unavailable.
