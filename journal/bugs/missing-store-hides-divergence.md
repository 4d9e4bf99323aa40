# A node without its diverged store deleted the bytes of that history

**Found by** a developer (a model), as the remainder of [an earlier fix](deletion-before-divergence-is-found.md).

**Symptom.** A diverged zone returned with its journal disks unmounted. It created new stores, the status was healthy, and a scrub deleted all 17 copies of 10 objects.

**Cause.** Only an open store could find its divergence. Without it, the node looked like one whose journal disk had simply failed.

**Fix.** The last data disk saves each replica's applied term and index in `diverged-stores`, once a second. While a store is closed or missing, the node surveys the cluster.
A saved position in a term gap of a leader proves a divergence, and the store is then listed like a reported one. Otherwise the entry ends when every shard has replaced the store.
Until then the store is kept, and a deletion needs a survey of the last 6 s in which every shard had a leader. With the store on a full data disk any survey counts,
because the leaders may need that space. On nine processes, the same steps kept 17 of 17 copies, and the status named the three nodes (one run each).

Suspecting every store that was absent during a term gap would need no periodic write. It was rejected without a trial: lossless recoveries leave gaps too,
so a plain disk failure would need an operator.

**Cost.** One small file replacement with two syncs a second on one disk of each node, while any local shard applies entries. At 5,000 requests/s, [no effect on latency showed](../measurements/cost-of-all-fixes.md).
A node with a closed store frees no space while any shard has no leader. If `--accept-data-loss` drops writes that a dead journal disk held,
its node is now reported as diverged, and gets no voter of those shards until the operator deletes the file.

**Tests.** `TestNodeThatReturnsWithoutItsDivergedStoreDeletesNoReplica`, `TestNodeThatReturnsWithoutAStoreOfTheServingHistoryDeletesReplicas`.

## What remains

Without a saved position of a diverged entry, the node still deleted, until the [deletion hold](../decisions/forced-recovery-by-exclusion.md).
The file lags by up to 2 s, is on one disk, and `b42705b` does not write it. Closing the lag would take a sync of a second disk before each acknowledgment.
