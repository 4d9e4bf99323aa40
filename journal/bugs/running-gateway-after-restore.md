# A gateway that ran through a restore wrote into a bucket that no longer existed

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** All storage nodes were restored, and a bucket was created again. The gateway acknowledged a PUT that no node could read.

**Cause.** It had cached the bucket's ID from the lost history, and shards serve every ID that they have not closed. Its routes also kept terms that the restored shards had not reached.

**Fix.** A restore restarts every storage node. So a node discards its cached buckets and routes when the controller's process is younger than the node's previous accepted heartbeat.
An ordinary failover elects an older process, and discards nothing.

**Limit.** A request between the first leader of the restored cluster and the gateway's next heartbeat can still use the cache, and the gateway's open extents keep their lengths. A restore of
every zone is beyond the fault model, so the documents say to stop the gateways too.

**Cost.** One lookup per bucket and shard after a restart of all storage nodes.

**Test.** `TestGatewayForgetsItsBucketsAfterARestoreOfAllStorageNodes`.
