# DeleteObjects answered 404 NoSuchBucket after it had deleted a key

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** A request for keys in two shards raced a DeleteBucket, deleted the last object, and got 404. A 4xx must have had no effect.

**Cause.** The closed shard refused its keys while the open one deleted the other, which let DeleteBucket succeed. The client then found no
bucket, and discarded the results that it had.

**Fix.** Once a key is deleted, the request returns a result for each key. A refused key of a deleted bucket counts as absent, and after any
other error it gets that error. If no key is deleted but an outcome is unknown, the request gets 503 and not 404.

**Cost.** None.

**Test.** `TestDeleteObjectsReportsTheKeysThatEmptiedADeletedBucket`. `TestI13CachedBucketGivesNoStaleAnswer` keeps the 404 for a bucket that was deleted earlier.
