# A decommission removed the nodes with the only copies of objects

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A zone returned from snapshots while the two other nodes with a crashed writer's extent were down. `tyto decommission` removed
those two. Ten objects gave 503 from then on, while status was healthy and scrub exited with 0.

**Cause.** The seal recorded the length of the rolled-back replicas and listed the absent disks as unexamined. A drain counted such a disk
only while it was reachable, and nothing compared a row's length with the records. Compaction ended its wait for a failed disk on a timeout alone.

**Fix.** When an unexamined disk fails, or its node is down and draining, the leader runs a reference scan and stores the result in the row
(`reference_end`). The scan fences the extent in every shard, so the value is an upper bound from then on. The drain and compaction proceed only
if it is within the length. Otherwise status reports the extent as unrecoverable, the command refuses, and the scan repeats every 30 s,
so deleting the objects also ends the refusal.

**Cost.** Removing a crashed node, and a disk failure after a crash, each cost a scan of all records for every 1,024 extents; see
[its estimate](../decisions/reference-scan.md). Status is unhealthy meanwhile. Rows have two new fields, which `b42705b` preserves and ignores, so the
protection holds only under an upgraded leader of the extent table.

**Tests.** `TestDownNodeWithTheOnlyCopyOfReferencedBytesIsNotDrained`, `TestReferencedBytesThatOnlyFailedDisksHaveAreReported`,
`TestI10ExtentIsKeptWhileAnUnexaminedReplicaCanReturn`.

**On real processes.** The shards now wait for the two down nodes, so the report's script was ported to run `tyto recover` first. An independent reviewer (a model) checked the port:
release `b42705b` loses the objects, and the fixed build refuses both decommissions and serves all ten (one run each).
