# After a bucket was created again, the date of a deleted version gave 304

**Found by** two independent testers (models), of the S3 interface and of the core.

**Symptom.** PUT a key, delete it and its bucket, create the bucket and PUT other bytes, all in one second or within the clocks' skew.
`If-Modified-Since` with the first date gave 304, and `If-Unmodified-Since` passed.

**Cause.** A tombstone is stored under the routing key, which contains the bucket's random ID. The new bucket has another ID, and often another shard.

**Fix.** Each drained shard returns the latest time of the bucket's tombstones, or its floor. The deletion of the root row stores the maximum as a
tombstone of the name. A new bucket's row carries it as `time_floor`, the root shard refuses a creation with a lower one, and each write sends it along.
Every date condition uses the stored time, so that covers HEAD, copies and completions.

Two side effects needed care. A tombstone now names its bucket, or one version from a clock far ahead would date every bucket that is
created again after it shared the shard. And all versions in the floor's own second would have a shared date, so a test that reuses a bucket name
would not get its 304: CreateBucket waits for the end of that second.

**Cost.** CreateBucket reads the root shard once, and waits up to 1 s if the name's last version is from the current second. A command grows by 3 bytes,
and a tombstone by 9. The rule needs protocol version 3, so a bucket that was deleted earlier leaves no floor.

**Tests.** `TestVersionInARecreatedBucketFollowsTheDeletedOne`, `TestRecreatedBucketStartsInALaterSecondThanItsOwnVersions`,
`TestBucketIsNotCreatedWithAnOutdatedTimeFloor`.
