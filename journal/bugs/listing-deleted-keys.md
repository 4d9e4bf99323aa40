# Every listing of a deleted prefix scanned its tombstones again

**Symptom.** After the deletion of millions of keys, each listing of their prefix took up to a second for each shard.
A client that empties a prefix lists it from the start for every page, so it paid that for every thousand keys.

**Cause.** Pebble compacts files that are dense with tombstones, but never flushes a memtable or compacts because a scan is slow.
`BenchmarkScansAfterDeletion` deletes 5 million rows and then scans continuously. These are its runs on a busy machine:

| | entries in the first scan | its time, s | time until a scan is short, s | entries in the last scan |
|---|---|---|---|---|
| Before | 4,863,201; 604,895 | 1.0; 0.11 | over 20; over 20 | 524,563; 523,999 |
| After | 603,807; 2,955,863; 5,262,159 | 0.07; 0.45; 0.91 | 0.26; 0.73; 1.4 | 1 |

The remainder before the fix is the memtable, which stays until other writes fill it.

**Fix.** `tombstoneCompactor` reads the statistics of each request's iterator. It sums the entries of the scans that mostly skip. When
that sum costs as much as compacting the latest scan's range, it compacts the range. So scans and compactions together cost at
most about twice the better choice, and a single scan of a large, mostly live range starts nothing.

**Rejected.**

- *A local range tombstone over an empty range.* It needs no rewrite, but a row that is applied between the scan and the write would be lost.
- *A cache of empty ranges.* Every write, snapshot, split and merge would have to invalidate it, and a mistake gives a stale listing.
- *A short page with a continuation token.* S3 allows it, but clients of the first listing API continue from the page's last key, and an empty page has none.
- *Interrupting a step.* `IterOptions.SkipPoint` sees each tombstone but cannot stop the iterator, except by modifying the limit of `NextWithLimit`
  in place. That call also steps through every version of an overwritten key, which `NextPrefix` avoids.

**Not changed.** The first scan still visits every tombstone (`TestKnownIssueOneStepOfAScanVisitsEveryDeletedRow`). It was not measured through S3.

**Tests.** `TestRepeatedScansRemoveTheTombstonesThatTheyVisit`.
