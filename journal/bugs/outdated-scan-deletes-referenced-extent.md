# A reference scan that preceded a rebuild justified a deletion

**Found by** an independent tester (a model).

**Symptom.** A frame header was damaged on all five replicas. Its object was deleted, and a reference scan recorded `reference_end = 0`.
`tyto recover --accept-data-loss` then restored the record and kept the row. Compaction deleted all replicas, GET gave 503, and the status was healthy.

**Cause.** A scan's result counted as permanent, because the scan fences every shard. A rebuild can restore references and lose fences.

**Fix.** The row has the rebuild hash of the scan's start. While the map has another hash, compaction skips the row,
repair treats it as not scanned and scans again, and the status reports an unchecked rebuild. Tests reproduced these cases of the same kind:

| Case | Now |
|---|---|
| A partial scan, in memory or saved, resumed after a rebuild | It starts again at the first key. |
| The orphan check kept a scan's result, a checked tail, or the length that a failed deletion had proven | It proves them again. |
| A restored record referenced a sealed row of length 0, which passed the record check | The new scan reports the loss. It also covers the sealed rows that never had one, such as those of b42705b. |
| A row that was restored from a truncated replica was never compared with the records | Every restored row has `is_length_from_replicas`, so a scan follows. |

**Failed attempts.** None.

**Cost.** One field in the row, absent before the first rebuild. One reference scan for each 1,024 scanned or sealed rows after a change of the hash, and for each 1,024 restored rows.
In a cluster that was ever rebuilt, a file whose deletion failed is read again. None of this was measured on a large cluster.

**Tests.** `TestReferenceScanBeforeARebuildDoesNotJustifyADeletion`, and all in `internal/repair/outdated_scan_test.go`.

**A regression.** Simulation seeds 9, 75 and 97 then stayed unhealthy for over 3 minutes. An outdated result was queued again only when it was taken, and its consumer stops at the first
such result, so each extent cost a scan of its own. One scan now renews them all (`TestOneScanRenewsAllResultsThatPrecedeARebuild`).
