# A node kept a bucket of a superseded rebuild (partly open)

**Found by** a developer (a model), with in-process nodes, while examining shards that keep different histories.

**Symptom.** Two groups were rebuilt behind partitions, and each created a bucket with the same name. After the partitions healed, a node of the
superseded group went on acknowledging PUTs that no other node found.

**Cause.** A node forgot its cached buckets only if the generation of the root shard rose by a rebuild's step. Two rebuilds with the same number have about the same
generation, and no shard refuses a bucket ID that it has never seen.

**Fix.** A node also forgets them whenever a new cluster map is not known to descend from its previous one.

**Cost.** A node that misses 16 or more versions of the map reads each bucket again.

**Remainder.** The node can reach the winner's object shards before it has that map, and a request may have resolved its bucket already. In 4 of 4 runs, a PUT that
started 1 s after the partitions healed was lost. The same interval should follow a single rebuild. Closing it needs shards that refuse the buckets of another root history, which was not tried.

**Tests.** `TestNodesOfASupersededRebuildForgetItsBuckets` and `TestKnownIssueNodeOfASupersededRebuildWritesToItsOwnBucket`.
