# Status was healthy and `tyto scrub` exited with 0 after the loss of a crashed writer's extent

**Found by** an independent tester of repair (a model).

**Symptom.** A writer crashed, and all five files of its open extent were deleted. GET returned 500, and nothing else reported the loss.
The same held if all five were rolled back to a shorter length.

**Cause.** The seal takes the length from the replicas. Five absent files look like an unused standby, and compaction then deleted the row.

**Fix.** The seal marks its length as taken from the replicas. A writer that returns clears the mark if the length covers what it acknowledged. Otherwise
the leader runs a [reference scan](../decisions/reference-scan.md), and the existing rules report referenced bytes beyond the length. Compaction keeps the row until then.
`tyto scrub` waits up to 90 s for the scan, and exits with 1 without it. While all unexamined disks are expected back, such bytes count as having no
reachable copy, and not as lost.

**Rejected.** A scan only during `tyto scrub` would keep every standby's row until someone scrubs. A write to the row before an extent's first acknowledgment
would make a failover wait for the extent table, and miss a shorter length. `healthy` does not wait for the scan, which can take hours, because a
rolling restart waits for `healthy`.

**Cost.** A crash of a writer causes one scan of all records for each leader of the extent table and 1,024 extents: at most half a core for each leader, for an
estimated 11 hours at 10 billion objects. The writer's last extents are compacted, and a decommission's scan starts, that much later.
Extents that an earlier release sealed are not checked.

**Tests.** `TestLossOfEveryReplicaOfAnOpenExtentIsReportedUntilItsObjectIsOverwritten`, `TestRollbackOfEveryReplicaOfASealedExtentIsReported`,
`TestSealedExtentIsKeptUntilItsLengthIsConfirmed`, `TestWriterConfirmsOnlyALengthThatCoversItsAcknowledgedBytes`.
