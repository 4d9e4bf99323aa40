# No alert covered a disk without inodes, or a node that had not joined

**Found by** a reading of the alert rules (a model), and confirmed by a test of the exported metrics.

**Symptom.** A disk without free inodes refused writes, but no disk alert could fire. A node that could not join, such as a restarted gateway in a partition,
answered scrapes without the metric of `TytoNodePartitioned`.

**Cause.** No metric counted inodes. The heartbeat and disk metrics were registered only after the join.

**Fix.** `TytoDiskFilling` also compares `tyto_node_disk_available_inodes` with `tyto_node_disk_total_inodes`. The heartbeat and disk metrics exist from the start.

**Cost.** Two more series for each disk.

**Tests.** `TestNodeThatHasNotJoinedExportsTheMetricsOfItsAlerts`, and a case in `make test-alerts`.
