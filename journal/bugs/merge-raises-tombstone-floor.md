# After a merge, a key's only version could fail a condition on its own date

**Found by** a developer (a model), by reading. Reproduced in the state machine, not on real processes.

**Symptom.** With over 4,096 tombstones, most of them from the current second or from a clock that was ahead, a new key got `is_date_shared` after a merge.
`If-Unmodified-Since` with its own date then gives 412. The floor only rises, so no newer version could get 304.

**Cause.** A merge evicted at the median, without [the bound](first-version-fails-own-date.md) that a DELETE takes from its gateway's time.

**Fix.** A merge has no time, so it keeps up to 32,768 tombstones and leaves the eviction to later deletions. Replicas of `b42705b` would still evict, and a merge carries no protocol version.
So the new rule needs a tombstone with a bucket prefix, which only a command of version 3 writes.

**Cost.** A merged shard can hold 32,768 tombstones, as any other can.

**Tests.** `TestMergeDoesNotMarkANewKey` failed before. `TestMergeEvictsTombstonesBeyondTheLimitOfTheirProtocolVersion` holds both limits.
