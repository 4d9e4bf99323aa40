# A measurement of truncated replicas hid a lost move

**Found by** an independent tester (a model), by reading the code. It was shown in a test cluster in virtual time, not on separate processes.

**Symptom.** After a restore, a moved object stayed unreadable although its source was intact, until the leader or the length of the source changed. No byte was deleted, because an evacuation scans the extent itself.

**Cause.** `measureDeadShare` ignored the frames that `ScanOwners` could not list. If the complete replicas were unreachable and the others short or absent, it recorded a successful
measurement with a dead share of up to 1. An extent that [may grow](lost-tail-blocks-recovery-of-moved-objects.md) was then never measured again.

**Fix.** Such a measurement fails with `errPartialMeasurement` and is repeated. A lost move among the listed frames still counts, and `mayFinish` uses the partial result as before.

**Cost.** An extent with a header or key that is damaged in every copy is measured repeatedly, at doubling intervals and in the routine round. No format changes.

**Test.** `TestLostMoveIsFoundAfterAMeasurementOfTruncatedReplicas` failed before.
