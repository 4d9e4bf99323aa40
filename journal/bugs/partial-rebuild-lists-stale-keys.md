# Listings stayed stale after a rebuild of a shard that the absent nodes had merged

**Found by** an independent tester (a model), with processes.

**Symptom.** A majority merged shard X into P and stopped. A minority without a replica of P rebuilt X, and the majority returned.
Writes and GET went to X, but a listing that started in P returned the rows of P for the keys of X. The status named no overlap, and no node could replace its store.

**Cause.** Neither shard supersedes the other: P descends from no entry that the rebuild excludes, and X has the higher generation.
A page ended at the replica's end key, whatever the directory said. The scans for references use the same pages.

**Fix.** A replica ends each read at the first key that its directory gives to another shard of a higher generation, and refuses a read that starts in such a shard.
A replica that may serve has applied every split that the directory lists, so the rule has no effect without a rebuild or a rollback.
The status names the overlap. `tyto recover --accept-data-loss` rebuilds P with the start of X as its end, unless that would leave keys without a shard.

**Rejected**, from reading the code:

- X supersedes P. That stops the keys of P that no rebuild has covered, and after a restart no poll would tell P of X.
- The gateway shortens the request. A common prefix can cross the boundary, and its repetition would use up the limit of the next read, so a truncated page could pass as complete.

**Open**, each with a row in the README:

- A node of P applies the rule only once it has the map that lists X. The request would have to carry the gateway's directory entry, which changes the protocol.
- If P has also absorbed a shard to the right of X that was not rebuilt, the overlap stays. A rebuild cannot divide a shard into two.
- A shard that the majority split off P to the left of X is superseded as a whole. The survey omits superseded replicas, so it has no survivor for a rebuild with a shorter range.

**Cost.** One binary search of the directory for each listing page or uncached read. The JSON of `tyto recover` gains `overlapping_shard`. No stored format or message between nodes changes.

**Tests.** `TestListingOmitsTheRowsThatTheDirectoryGivesToANewerShard` and `TestShardThatOverlapsARebuiltShardIsReportedAndTruncated`. The tester's script passes with the fix (2 runs).
