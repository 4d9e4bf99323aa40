# A node kept a bucket of a superseded rebuild (partly open)

**Found by** a developer (a model), with in-process nodes, while examining shards that keep different histories.

**Symptom.** Two groups were rebuilt behind partitions, and each created a bucket with the same name. After the partitions healed, a node of the
superseded group went on acknowledging PUTs that no other node found.

**Cause.** A node forgot its cached buckets only if the generation of the root shard rose by a rebuild's step. Two rebuilds with the same number have about the same
generation, and no shard refuses a bucket ID that it has never seen.

**Fix.** A node also forgets them whenever a new cluster map is not known to descend from its previous one.

**Cost.** A node that misses 16 or more versions of the map reads each bucket again.

**Second fix.** The node can reach the winner's object shards before it has that map. In 4 of 4 runs, a PUT that started 1 s after the partitions healed was lost.
A write now [names its shard's rebuilds](delayed-write-after-rebuild.md). If the node learned of one of them after it read the bucket, it asks the root shard again before the attempt.
That also covers a request that had already resolved its bucket. Emptying the cache instead would make every bucket need the root shard at each such discovery.

**Its cost.** A node's first write to a bucket after it learns of a rebuild needs the root shard's leader, also after a rebuild that lost nothing.

**Remainder.** Until the node has the winner's map:

- Its reads use the superseded bucket. Leases and follower reads would have to name a history too, which was not tried.
- From reading the code, a write is still lost if its shard was not rebuilt, or if the superseded root shard still serves and confirms the bucket.
  In the first case no message of the write shows the rebuild, so only a read of the root shard for every write would find it.

**Tests.** `TestNodesOfASupersededRebuildForgetItsBuckets`, `TestNodeOfASupersededRebuildWritesToTheBucketOfTheWinner` and `TestKnownIssueNodeOfASupersededRebuildReadsItsOwnBucket`.
