# Readers of a deleted hot key in a versioned bucket overload the shard's leader

**Found by** a tester (a model), on real processes, in 3 of 3 runs.

**Symptom.** A key was overwritten 30,000 times and deleted, and 2,700 clients polled it. Their 404s had a median of 0.5 to 1.2 s instead of 9 ms, and unrelated PUTs 82 to 404 ms
instead of 14. In two of four longer runs, about 40% of the GETs got 503. It ended with the flush of the memtable, after about 20 s.

**Cause.** From the code, without a profile: to report the delete marker, each 404 makes its own `ReadVersion` call, which is neither cached nor shared. `findNewestVersion` first reads
the deleted row of the main table, and Pebble then steps over every earlier write of that key in the memtable. [An earlier fix](repeated-delete-stalls-shard.md) removed that cost only from the apply.

**Status.** Open. Reading the marker's row first would avoid the deleted row. Returning the marker in the cached lookup would let readers share one call.

**Test.** `TestKnownIssueEachReadOfADeleteMarkerVisitsTheDeletedRow` counts the reads of the deleted row. It does not count the gateway's calls, so a fix that only shares them must replace it.
