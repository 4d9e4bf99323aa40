# A shard that was split off a superseded rebuild keeps serving (open)

**Found by** an independent tester (a model), with processes.

**Symptom.** `tyto recover --accept-data-loss` ran on three nodes, which split a shard and failed, and again on three others. After all nodes
returned, acknowledged PUTs gave 404 in 5 of 6 runs. In 3, the new shard replaced the winning rebuild's shard in the directory.
In 2, it acknowledged writes for 3 to 6 s, which then gave 404.

**Cause**, from reading the code. `acceptReportedState` and `noteSuperseded` work per shard ID, and the winning rebuild has no shard with the new ID.
Both rebuilds have about the same generation, so `updateDirectory` can prefer the new shard.

**Fix.** None was tried yet. One idea is to supersede a replica whose split lies in the excluded history of a superseded local ancestor,
and to ignore its reports for the directory.

**Test.** `TestKnownIssueShardSplitFromASupersededRebuildServes` shows that two shards serve one key. It does not cover the directory.
