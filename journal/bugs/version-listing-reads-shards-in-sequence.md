# ListObjectVersions gets 503 if its page spans hundreds of shards

**Found by** a tester (a model), on real processes, in 18 of 18 requests.

**Symptom.** With 1 ms each way between zones, a page across about 1,000 shards got 503 at every attempt, and with 4 ms so did one across 464. ListObjectsV2 took 0.14 and 0.3 s.
By the code, `tyto restore` and `rclone purge` fail on such a prefix too.

**Cause.** `listBucketVersions` reads one shard after another. Only `listBucket` uses the `listPrefetcher`.

**Status.** Open. Version pages could use the prefetcher, or end early with `IsTruncated` and the resume key as their marker.

**Test.** `TestKnownIssueListingOfVersionsReadsShardsInSequence`: in virtual time, a deadline of 22 round trips suffices for the objects of 32 shards, and not for their versions.
