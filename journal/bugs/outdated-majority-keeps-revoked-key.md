# A majority of an outdated map kept a revoked key

**Found by** an independent tester (a model) who reviewed [the key lease](restarted-node-accepts-revoked-key.md).

**Symptom.** Seven of 12 nodes were cut off from the root shard's majority, three nodes joined beside that majority, and `tyto key revoke` exited with 0.
The seven still accepted the key 30 s later.

**Cause.** Each side counted its majority of storage nodes in its own map, and 8 of 15 need not meet 7 of 12.

**First fix.** A revocation needed a majority of each prefix of the node list. That covered joins only. With three of the seven decommissioned and none added,
a test in memory showed the same: the revocation succeeded, and the seven kept the key.

**Fix.** Each change of the storage nodes or of the root shard's voters adds the previous membership to the map. The controller deletes it once the nodes that have
reported no later map are no majority of it, normally within a heartbeat. A revocation is confirmed only if that holds for every one. A removed node reports
no map, so a removal waits while an earlier membership needs that node's report.

| Rejected | Why |
|---|---|
| 503 on the cut-off nodes | They cannot tell the partition from an outage of the root shard, which must not stop other shards. Any time limit would stop those too |
| No removal without a majority | The dead nodes of a rebuilt cluster could never be removed |

So the seven still accept the key while the partition lasts, but `revoke` fails and says so. No message reaches them, so only the first rejected option could stop them.
With a false `--assume-removed-nodes-stopped`, `revoke` succeeds although they do (`TestKnownIssueDecommissionedNodesBehindAPartitionKeepARevokedKey`).

**Cost.** One more version of the map for each such change, and a new field, which an older controller neither keeps nor fills. If half of the storage nodes are lost for good,
nothing proves that they have stopped. After their decommission, the operator states it once with `--assume-removed-nodes-stopped`.

**Tests.** `TestRevocationCountsNodesThatWereRemovedBehindAPartition`, `TestConcurrentRemovalOfMostNodesKeepsRevocationsConfirmed`, `TestNewNodesDoNotOutvoteAMajorityOfAnEarlierMap`.
