# One restart stopped a shard that had five voters left

**Found** as a documented limit, and reproduced by an independent tester (a model). With a zone and a journal disk down, a restart of one process
gave 503 until the zone returned.

**Cause.** A restarted replica needed reports from five other voters, and four existed.

**Fix and cost.** The [marker](rollback-timeout-serves-old-value.md) proves that the replica has lost nothing, so it counts itself. After a reboot
of its machine nothing distinguishes it from a rolled-back replica, and that outage remains.

**Tests.** `TestFiveIntactVotersServeAfterEachRestart` and `TestAcknowledgedWritesSurviveCrashWithLossOfZoneAndJournalDisk`.
