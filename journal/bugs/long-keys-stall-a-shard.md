# Many rows with long keys stalled a shard

**Found by** a model. The script of [the upload clean-up](upload-cleanup-crash-loop.md) writes 2 million parts of one key that takes 2 KiB in a row,
and twice reached only about 850,000 in its 800 s.

**Symptom.** With no fault, the rate fell from 2,700 to about 700 parts/s in three of five runs, and thousands of requests got `ServiceUnavailable`. The three runs of `b42705b`,
which has the same settings of Pebble, did not fall that far. All runs shared a busy machine, and the slow ones probably had less CPU: the script's runner starts a new session,
which dropped the raised priority that was meant to exclude that. So the fall is only partly due to the cause below, which the profile and the test show by themselves.

**Cause.** An index block of 4 KiB holds about three such keys, so a table's top-level index reached megabytes: 5.2 MB for 91,000 rows. Pebble does not cache a block that is larger than
one shard of its cache. The profile of a voter showed 70% of its CPU time in reading and decompressing that block again for each lookup.

**Fix.** Index blocks of 64 KiB. The top-level index of 100,000 such rows has 0.37 MB. The format is the same, and existing tables change at their next compaction.

**Result.** On a quiet machine the script now uploads its parts in 109 s (one run). The former build was not timed there, so the fix's share of that is unknown.

**Cost.** An index block that is not cached costs a read of up to 64 KiB. With 20,000 ordinary keys, which fit in the cache, [no effect showed](../measurements/cost-of-all-fixes.md). Larger sets were not measured.

**Limit.** The top-level index still grows with a table. It takes over ten times as many such rows in one table to reach the same state.

**Test.** `TestRepeatedReadOfALongKeyIsServedFromTheCache`.
