# After a reboot with eight voters, shards that a zone has missed serve late

**Found by** a tester (a model), on real processes, in 4 of 4 runs.

**Symptom.** A bucket split about 24 times while zone c was down. Then all machines rebooted, and one of zone b stayed down. The new shards served after 27 s, where the manual promises 17 s,
and in random runs after up to 32 s. If zone c had caught up first, they served after 18 s. Nothing was lost.

**Cause.** A replica needs the answers of five other replicas, and only five of a new shard's replicas run. Zone c refuses their snapshots while its outdated parent overlaps them,
and that parent catches up only after its own 17 s. The replicas that zone c then creates start a new timeout of 4 s, once for the children in the parent's log and once for those from snapshots.

**Status.** Open. If an outdated parent could receive a snapshot from a replica without a leader, all replicas would exist before the first timeout ends.

**Test.** `TestKnownIssueRebootWithEightVotersWaitsAgainForAMissedSplit`: in virtual time, the child has no leader 2 s after its parent has one.
