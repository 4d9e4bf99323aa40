# Reads never used the copies that had replaced failed disks

**Found by** an independent tester of the core (a model).

**Symptom.** After four of an object's five original disks had been replaced one by one, a slow fifth disk delayed every GET or made it fail, although four fast copies existed.

**Cause.** A record keeps the disks of its write. The reader looked up the row only after all of them had failed, or in the background after one had lacked the file.

**Fix.** A known disk that is failed or absent from the map also causes the background lookup. If at most one works, the reader looks up the row first.

**Cost.** Five lookups in the cluster map for each read that misses the cache. While the extent table is unavailable, a read with at most one working disk waits 500 ms longer.

**Test.** `TestReadUsesTheCopyThatReplacedFailedDisks`.
