# Status stayed healthy after a replica of an open extent was deleted

**Found by** the developer (a model) who fixed [the same case for a restarted node](healthy-with-rolled-back-open-extent.md).

**Symptom.** A file that was deleted or truncated under a running node was found only after its extent had closed, up to 45 s later.

**Cause.** The periodic check compares files with the length in the row, and an open extent has none.

**Fix.** Every 5 s a writer asks the disks of its current extents for their lengths. It reports a replica that is shorter than what that disk has
acknowledged, and closes its extents, so that repair starts.

**Rejected.** The leader could compare the replicas with each other, as after a restart. That takes a slow disk for a damaged one, and misses the loss of all five.

**Cost.** Five small calls every 5 s for each extent that is being written.

**Tests.** `TestReplicaLostUnderARunningNodeIsRepairedOrReportedWhileItsExtentIsOpen`; `TestSlowReplicasOfAnOpenExtentAreNotReportedAsDamaged` guards against false reports.
