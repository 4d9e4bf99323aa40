# The first write to each rebuilt shard needs the root shard

**Found by** an independent tester (a model), on real processes, in 2 of 2 runs.

**Symptom.** Long after a rebuild, a new gateway read every key of a bucket and wrote one. It was then cut off from the root shard's leader.
Its PUTs to the bucket's other shards got 503, while HEAD got 200. Without the rebuild, the PUTs succeeded.

**Cause.** It is a cost of [refusing writes that name another history](delayed-write-after-rebuild.md). A client reads a bucket again if it has learned of the shard's rebuild since the last read.
It learned of a rebuild only from a refused commit, and cannot tell that the rebuild preceded the read. That repeats after each start of the node.

**Partial fix.** Replies to reads now [list the rebuilds too](bucket-of-superseded-rebuild-stays-cached.md). One read of the bucket covers all shards that the node has read before,
as in the symptom. In return, listings, HeadBucket and reads of absent keys need that read as well.
An independent tester (a model) found that a streamed PUT of a new key does too, because it starts with such a read. That stays: the read checks the PUT's conditions,
and the payload cannot be written again under another bucket ID.

**Remainder.** A shard that the node first uses after its last read of the bucket. Without the second read, a node acknowledges writes under a bucket of a superseded root shard, which is worse.
A client could learn the rebuilds of all shards before it reads a bucket, but the cluster map has only their number for each shard, not their IDs.

**Tests.** `TestReadsOfRebuiltShardsNeedTheRootShardOnlyOnceAndOnlyForAbsentRows`, and `TestKnownIssueFirstWriteToEachRebuiltShardNeedsTheRootShard`, with handlers in place of the rebuilt shards' leaders.
