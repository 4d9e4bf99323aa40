# A restore left lost objects that no request could delete

**Found by** a tester (a model), on real processes, in 2 of 2 runs.

**Symptom.** A bucket was created between the snapshots of a backup. After the restore the status reported lost data for good, and `tyto lost` named uploads in a bucket `#2a004cec261e9949`.

**Cause.** The object shard had the records, and the root shard lacked the bucket's row. A new bucket of that name has another ID, so nothing could address the records,
and they still referenced their extents. A bucket that is deleted between the snapshots, or whose row a forced recovery loses, leaves the same state.

**Fix.** Each pass of the record check first looks for bucket IDs that have objects or versions and no row, and creates `recovered-ID` with that ID. It has versioning if it has
noncurrent versions or delete markers. The surviving objects are readable again, and the lost ones have names that DELETE accepts.
A second read of the records, after the list of buckets, tells a lost row from a bucket that was just emptied and deleted.

**Rejected.** Deleting such records: a missing row proves nothing (I12), and the bytes may be the only copy. Restoring the former name: only the lost row had it.

**Cost.** Two reads of one row for each bucket in each pass, which now needs the root shard at its start.

**The first fix leaked.** The bucket had no policy. A second tester restored across the deletion of buckets, and a default key read 6 and 7 of 12 deleted objects that their policies had always denied.
The bucket now gets a policy that denies everything but deletions, which only a key without grants can remove. Such a key could have removed the former policy too.
That tester also saw that a versioned bucket with only current versions returns without a versioning status, so its versions must be deleted by ID.

**Test.** `TestRecordsOfALostBucketRowGetABucketAfterARestore`.
