# One reader kept DeleteBucket of an empty bucket with many shards from finishing

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** With 400 shards and one client that listed the bucket, every DeleteBucket got 503.

**Cause.** Shards were closed one at a time, and a refused request cancelled any attempt after 500 ms, whatever its progress. The next attempt
had to close every shard again.

**Fix.** The first listing and the drain work on 16 shards at a time, over spans that cover the bucket whatever the real boundaries are. While shards
complete, the gateway rewrites the bucket's row every 100 ms, and a request cancels only a row that it has read unchanged for 500 ms. So an attempt whose gateway
died, or that waits for an unavailable shard, is cancelled as soon as before. Gateways that share an attempt accept each other's rewrites, because the
proof rests on the generation and not on the row's version.

**Failed attempt.** Rewrites of one gateway could overlap at first. On a slow network they conflicted with each other, so there is now one at a time.

**Cost.** A request to a bucket that is being deleted waits for as long as the deletion makes progress. Up to ten more commits a second in the root shard meanwhile.

**Test.** `TestReaderDoesNotCancelADeletionThatMakesProgress`, with one and with two deleting gateways. It also fails without the rewrites.
