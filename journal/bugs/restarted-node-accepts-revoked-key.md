# A node used access keys of any age

**Found by** an independent tester of the core (a model).

**Symptom.** A node that was restarted or resumed served a key that had been revoked meanwhile, and answered 403 to a new one. A node that
was cut off from the seeds and the root shard's leader served a revoked key without a time limit, although `key revoke` had exited 0.

**Cause.** Keys are part of the cluster map, and the gateway trusted its copy, including the one from its disks. The controller waited only for nodes with a
recent heartbeat, and ignored the result. A repeated revocation did not wait at all.

**Fix.** `control.KeyLease`. A change of the keys succeeds only once a majority of the root shard's voters has the new map. A node accepts keys for
4.5 s from sending a request that the controller, or such a majority, has answered. Heartbeats normally do that; otherwise the node asks the voters. A
controller counts only after it has read the stored map in its term, and a voter only after its own first renewal, since a restart can lose a map.
An unknown key needs a renewal under 1 s old, and a change waits that long unless every node has acknowledged it. Without a lease, a request waits 400 ms and gets 503.

The first version stopped every request when five voters of the root shard were down, also in a large cluster; an independent tester (a model) found that. A revocation now also needs a
majority of the storage nodes, with equal weight for each zone, and such a majority renews the lease too. A node asks them all only after the voters have not sufficed.

**Rejected.** A lease from heartbeats alone would stop S3 during every outage of the root shard's leader. A key version in each metadata request and
Raft message would keep more nodes available, but changes every hot message. A longer wait would exceed the 5 s for a 503.

**Cost.** One clock reading per request. A node that reaches neither the leader nor one of the majorities now refuses all requests, also those for
shards that work. After a restart of most nodes, that lasts until the root shard has a leader. `key create` and `key revoke` take 1 s longer while a node is down, and `key revoke` reports a stored but unconfirmed revocation while half of the storage nodes are. If those are running but cut off, they can refuse a new key.
Requiring them for `key create` too made it fail after `tyto recover`. Three new
response fields, which older builds ignore. A stopped clock extends the lease.

**Tests.** `TestRestartedNodeDoesNotUseItsSavedKeys`, `TestKeyChangesReachANodeWithoutControllerAndSeeds`, `TestNodeThatReachesAMinorityAnswers503AndIsNotReady`,
`TestKeysStayUsableWithoutAMajorityOfTheRootShard`, `TestKeyChangesWithoutAMajorityOfTheStorageNodes`.
