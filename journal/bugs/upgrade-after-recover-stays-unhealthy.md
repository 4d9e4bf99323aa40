# An upgrade from b35770d stayed unhealthy if the cluster was ever rebuilt

**Found by** an independent tester (a model), with processes. It was a regression of `d605a07`.

**Symptom.** After one `tyto recover --confirm` on `b35770d`, the status was unhealthy from the second or third upgraded node through the seventh, so the documented upgrade could not continue.

**Cause.** After a rebuild, `discardOutdatedScan` requested a reference scan for every sealed row, which a leader of protocol version 1 refuses.

**Fix.** Repair requests that scan for a row that was never scanned only when every node has version 2. An existing result from before a rebuild is still discarded at once.
A rebuild hash of 0 during the upgrade was rejected: the orphan check and running scans would then miss a rebuild.

**Cost.** Until then, the status does not cover those rows' references, as on `b35770d`. Compaction skips them in any case.

**Tests.** `TestScanAfterAnOldRebuildWaitsUntilNoNodeHasProtocolVersion1`. With nine processes, the status was healthy at the first check, 6 s after each node's upgrade.
