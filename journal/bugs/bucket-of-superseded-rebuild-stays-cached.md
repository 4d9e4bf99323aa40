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

**Third fix.** In that interval, a GET gave 404 for a key that both histories had, in 3 of 3 runs. The proof in every reply to a read now lists the replica's rebuilds,
also on a follower. Before the client returns an absent key or upload, a listing or HeadBucket, it reads the bucket again if it has learned of a rebuild since the last time.
A record that was found needs no check, and only such records are cached or leased.

**Its cost.** 8 bytes for each rebuild in each reply of a rebuilt shard, and [more requests that need the root shard once](rebuilt-shards-need-root-for-writes.md).
A cluster without a rebuild pays one atomic load for each 404 or listing. A gateway or a replica of `b42705b` still has the bug.

**Remainder.** Until the node has the winner's map, it uses the superseded bucket if the key's shard was not rebuilt, or if the superseded root shard still serves and confirms the bucket.
A complete fix is impossible. In the test, the gateway and majorities of the root shard and of the key's shard have received nothing from the nodes that rebuilt the root shard.
They see the same messages as if those nodes had failed, and then they must serve. The write is lost with its bucket, as `--accept-data-loss` behind a partition allows.

| Rejected, without an implementation | Reason |
|---|---|
| Read the root shard for every request | Known buckets would stop with the root shard, and a superseded root shard that serves confirms its own bucket. |
| Compare the root rebuilds in the maps of the gateway and the replica | It only shortens the interval after the partition heals. Maps are ordered by version, so a replica of the winner can hold the superseded one. |

**Tests.** `TestNodesOfASupersededRebuildForgetItsBuckets`, `TestNodeOfASupersededRebuildWritesToTheBucketOfTheWinner`, `TestNodeOfASupersededRebuildReadsTheBucketOfTheWinner`,
`TestReadOfARebuiltShardConfirmsTheBucketOfAnAbsentRow` and `TestKnownIssueWriteToABucketOfASupersededRootShardIsLost`.
