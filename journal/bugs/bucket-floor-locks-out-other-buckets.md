# Changes to one bucket make the other buckets of its shard answer 503

**Found by** a tester (a model), on real processes, in 3 of 3 runs.

**Symptom.** After 3,000 calls of PutBucketTagging on one bucket and the deletion of 13,500 others, the 10 to 14 buckets in the changed bucket's shard answered every GET with 503,
for 30 to 36 s of continuous retries. A bucket recovers only through its own requests. With three changes instead of 3,000, nothing failed.

**Cause.** Each change adds 2 to a bucket's generation. At 4,096 markers, a shard replaces them with a floor above the highest. Its refusal does not name that floor,
so `reopenBucket` adds 2 and tries again: one commit in the root shard for each change of the other bucket. By the code, the next epoch ends it unless there were over 32,768 changes.

**Status.** Open. The shard could return its floor with `STATUS_BUCKET_CLOSED`, so that one commit passes it.

**Test.** `TestKnownIssueBucketPassesAFloorWithOneCommitForEachChangeOfAnotherBucket`: after 30 changes, one read takes 31 commits.
