# Repeated deletions of one key stopped every write to its shard

**Found by** a reviewer of the API (a model).

**Symptom.** Beside eight clients that deleted one absent key over and over, most PUTs of another key got 503.

**Cause.** Each DELETE read the key and wrote a Pebble tombstone, even if the key was absent. A read that meets a tombstone steps over all earlier writes of
that key in the memtable, so the applying goroutine took quadratic time.

**Fix.** Each replica remembers up to 256 keys that it has deleted or found absent, and neither reads nor deletes those again. That also covers a lock
file that alternates between a conditional PUT and a DELETE. The rows are the same, so it needs no protocol version.

**Not changed.** A GET of a deleted key still steps over that key's writes in the memtable. It does not run on the applying goroutine.

**Cost.** A map insertion for each DELETE, and a lookup for each PUT. A load of DELETEs of 100 absent keys no longer splits a shard, probably because of this change.

**Test.** `TestHotKeyIsNotReadOrDeletedWhileItIsAbsent`.
