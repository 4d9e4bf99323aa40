# A shard that was split off a superseded rebuild kept serving

**Found by** an independent tester (a model), with processes.

**Symptom.** `tyto recover --accept-data-loss` ran on three nodes, which split a shard and failed, and again on three others. After all nodes
returned, acknowledged PUTs gave 404 in 5 of 6 runs. In 3, the new shard replaced the winning rebuild's shard in the directory.
In 2, it acknowledged writes for 3 to 6 s, which then gave 404.

**Cause.** `acceptReportedState` and `noteSuperseded` work per shard ID, and the winning rebuild has no shard with the new ID.
Both rebuilds have about the same generation, so `updateDirectory` can prefer the new shard.

**Fix.** A store compares the state in each poll and report with every local replica that overlaps it. A state supersedes a replica if it descends from a later rebuild of
some shard, and that rebuild lacks the replica's last entry, a split in its ancestry, or an inherited history ID. That also covers a split by the majority that a single
rebuild has left out, splits on both sides, and a merge on one. Every shard that descends from a rebuild now polls the other stores, and a conflict keeps those polls going.

Stopping the shard is not enough, because the directory and every router prefer the higher generation. So the winning leader raises its own above each superseded
one that it sees, with a membership change that changes no member and holds the new generation. That needs protocol version 3, as history IDs do.

**Shards that keep different histories.** Each shard then has the common prefix and one group's writes, and all nodes agree on it. Bucket, extent and shard IDs are random, so no
record resolves to another's data. But a reference scan counts as current while `HashRebuilds` is unchanged, and both histories can have the same hash. So one group's extent table could
free bytes that the other's objects reference (from reading the code). A first version raised the generation by one at a time; it now rises by a rebuild's step, which changes the hash and
repeats the scans and the check of all records. The root shard is exempt, because its controller would otherwise continue from the superseded group's map.

Superseding only the descendants of a local replica was rejected: a store need not hold the parent, and a rebuild can keep a shard whose split it has missed.

**Cost.** A shard that was split off a rebuilt one polls each store once for each start. A poll for a shard that the store lacks searches all its replicas.
Until the cluster map has the raised generation, the keys can give 503 and the earlier scans count. As with one shard, groups that are running
when a partition heals both serve until the next poll, at most a quarter of the recovery wait.

**Tests.** `superseded_shards_test.go` and `independent_rebuilds_test.go`. With nine processes, `667b28f` gave 276 stale GETs of 440,
and 404 for 54 of 400 reads of acknowledged PUTs. The fixed build gave none, and no error later than 2 s after the return of the nodes.
