# A reference scan started over after each restart

**Found by** the model that [built the scan](../decisions/reference-scan.md), by reading it.

**Symptom.** A node that restarts more often than a scan takes never finishes one. This was shown in a unit test only.

**Cause.** The position was in memory.

**Fix.** Every 5 s a scan saves its extents, results and position on the node's first working data disk, and a scan for any of those extents resumes there.
An outdated file is safe, because the keys before its position are fenced and references only disappear.

**Cost.** Two new optional files, `file-scan-progress` and `row-scan-progress`. A new leader of the extent table still starts its own scan, while the former one finishes and records its result.

**Test.** `TestReferenceScanResumesAfterARestart`.
