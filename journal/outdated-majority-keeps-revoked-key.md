# A majority of an outdated map kept a revoked key

**Found by** an independent tester (a model) who reviewed [the key lease](restarted-node-accepts-revoked-key.md).

**Symptom.** Seven of 12 nodes were cut off from the root shard's majority, three nodes joined beside that majority, and `tyto key revoke` exited with 0.
The seven still accepted the key 30 s later.

**Cause.** Each side counted its majority of storage nodes in its own map, and 8 of 15 need not meet 7 of 12.

**Fix.** Nodes are listed in the order in which they joined, so every earlier membership is a prefix of the list. A revocation now needs a majority of each prefix that has three
nodes in every zone. Joint majorities for every join would also cover removals, but need a new protocol.

**Left.** The same can happen if the cut-off nodes are decommissioned while they still run. That was not reproduced; the manual warns of it.

**Cost.** In a cluster that has grown, `revoke` reports an unconfirmed revocation while half of its oldest nodes are down. A zone and one node are still tolerated.

**Test.** `TestNewNodesDoNotOutvoteAMajorityOfAnEarlierMap`.
The report's script now ends with the unconfirmed revocation and exit status 1, as its control does.
