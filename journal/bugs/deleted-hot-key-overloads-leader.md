# Readers of a deleted hot key in a versioned bucket overload the shard's leader

**Found by** a tester (a model), on real processes, in 3 of 3 runs.

**Symptom.** A key was overwritten 30,000 times and deleted, and 2,700 clients polled it. Their 404s had a median of 0.5 to 1.2 s instead of 9 ms, and unrelated PUTs 82 to 404 ms
instead of 14. In two of four longer runs, about 40% of the GETs got 503. It ended with the flush of the memtable, after about 20 s.

**Cause.** From the code, without a profile: to report the delete marker, each 404 makes its own `ReadVersion` call, which is neither cached nor shared. `findNewestVersion` first reads
the deleted row of the main table, and Pebble then steps over every earlier write of that key in the memtable. [An earlier fix](repeated-delete-stalls-shard.md) removed that cost only from the apply.

**Fix.** The query reads the main table last. A key has either a row there or a current marker, so the answer is the same. Each 404 still makes its own call,
and a key whose every version was deleted by ID still has its deleted row read.

**Cost.** One more point read for a current version, which a gateway rarely asks for in this way.

**Test.** `TestReadOfADeleteMarkerDoesNotVisitTheDeletedRow`.
