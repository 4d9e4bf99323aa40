# An extent on five failed disks was neither reported as lost nor reclaimed

**Found by** an independent tester (a model).

**Symptom.** After all five disks of an extent were replaced, the metric behind `TytoDataLost` stayed 0. After its only object was deleted, the status stayed unhealthy and a decommission was refused.

**Cause.** Such an extent counted as unrecoverable only after a failed restore, and none starts without a reachable disk. Compaction needs a readable replica or a reference scan, and nothing requested that scan.

**Fix.** An extent with no disk that is expected to return counts as unrecoverable, and is scanned for until no record references it. Compaction then deletes its row.

**Left.** GET gives 503 and not 500, because a failed disk can return. A copy on a node that is only down does not count as lost.

**Cost.** The scan of all records repeats after each 30 s while such an extent is referenced.

**Test.** `TestExtentOnFiveFailedDisksIsReportedUntilNoRecordReferencesIt`. In one run of the tester's script, the metric was 1, and the node was removed and the status healthy 63 s after the DELETE.
