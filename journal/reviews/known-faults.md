# Four faults that the first reviews left open

A model that wrote none of the affected code fixed them. Each test fails without its fix.

## A rebuild of the root shard moved the cluster map back

`tyto recover --accept-data-loss` can rebuild the root shard from an old survivor. The controller then
continued from the stored map, so the next node and disk got IDs that extent rows and shards already used.
A fence watermark above the reverted epoch would have refused every write.

| Option | Verdict |
|---|---|
| Random IDs | Disk IDs are in every record, and the epoch and the version must be ordered. |
| `tyto recover` sends the newest map with the rebuild | Not atomic with the rebuild, and misses unreachable nodes. |
| Every new controller polls all nodes | Adds a timeout to each failover with a dead node. |
| The controller notices the rebuild, polls, and skips ahead | Chosen. |

A rebuild raises the shard's generation by 1,024, so a map whose root entry is that far behind predates it.
The swap that skips the IDs also records the new generation, so it happens once, also after a crash.

Wrong guess: polling the nodes of the map is enough. The test's gateway had joined after the survivors'
backups, so nobody asked it. A seed now fetches the map of any node that announces a newer one.

Two further effects appeared while writing the test. A gateway kept using a cached bucket whose creation was
lost, because no shard refuses such a bucket; it now empties that cache. And a lost attempt to delete a bucket
left its shards closed for a generation that the root row never passed; see the floor below.
Test: `TestRebuildOfTheRootShardFromOldDisksReusesNoID`.

## The cluster could not restart with new addresses

Addresses are in the map, the map is in the root shard, and its voters need each other's addresses.

| Option | Verdict |
|---|---|
| Require stable host names | The earlier state. It leaves no way out after a move to another network. |
| Learn an address from each incoming message | No first message arrives when all have moved. |
| Gossip among all nodes | Permanent traffic for a rare event. |
| Exchange addresses through the seeds while the controller is out of reach | Chosen. No traffic in a healthy cluster. |

Announced addresses expire after 5 s and are never stored. A seed passes on only what it heard directly, so
an outdated one cannot circulate. `tyto recover` uses them too, and counts a store once even if it answers
at two addresses. Test: `TestClusterRestartsAfterEveryAddressHasChanged`, in which three nodes also get the
former address of another.

## Sealing cut off intact objects behind a damaged block

If a writer died before sending the fifth copy, and all four write replicas lost the same block of its last
4 MiB, the seal took the damage for a torn write. Compaction then deleted the intact objects behind it.

| Option | Verdict |
|---|---|
| Keep whatever all four files cover | A power loss that tears a batch on all four would leave an extent that is never complete or compacted. |
| Treat only zeros as torn | A drive's cache can leave other bytes, and damage can be zeros. |
| Ask the shards whether a record references a frame of that tail | Chosen. Only the journal knows what was acknowledged. |

The lookup fences the shards first, so a paused writer cannot commit afterwards. It runs only when fewer than
two write replicas end before the damage. What remains is inherent: if every committed frame of the tail has
lost its header or its key on all four disks, nothing names an owner to ask.
Test: `TestDamageWithoutAnAsyncReplicaIsCutOffOnlyIfNoRecordReferencesWhatFollows`.

## Markers of deleted buckets were never pruned

About 48,000 of them kept a shard from merging, and memory grew with every deletion.

| Option | Verdict |
|---|---|
| Expire a marker after some time | A paused gateway can return with a cached bucket at any time. |
| Send the epoch of the cached bucket with each request | Changes every message of the request path. |
| Replace the markers with one floor on the generation | Chosen. Requests already carry the generation. |

The floor also refuses the buckets that exist. They pass it by raising their generation in the root row,
which a deleted bucket cannot do. The cost is one root read for each gateway and bucket after every 4,096
deletions in a shard. A replica of the first release would not prune, and would then accept commands that
the others refuse, so nodes report a protocol version and a command allows pruning only when all have it.
Tests: `TestI13PrunedMarkersStillRefuseTheirBuckets`, `TestI13OnlyExistingBucketsAreServedAfterMarkersArePruned`.

Both were later run without pruning, and both fail. The second also hangs if a refused bucket is not reopened. Six
mutation rules now remove the pruning, its version check, and each use of the floor; the first test detects all six.
