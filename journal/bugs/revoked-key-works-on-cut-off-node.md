# A node that was cut off from the controller kept serving a revoked key

**Found by** an independent tester of the core (a model).

**Symptom.** With the links to the seeds and the root shard's leader cut, a node served a revoked key for all 30 s of the test.

**Cause.** Maps came only from the controller and the seeds, and a map of any age was trusted.

**Fix and cost.** The key lease of [restarted-node-accepts-revoked-key](restarted-node-accepts-revoked-key.md). Such a node gets the map from the root shard's other voters.

**Test.** `TestKeyChangesReachANodeWithoutControllerAndSeeds`.
