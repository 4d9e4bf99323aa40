# `tyto recover --confirm` claimed that nothing is lost, and lost a write

**Found** as a documented limit, and reproduced by an independent tester (a model). Of five survivors, the only holder of a write had been rolled
back. The command printed that the survivors hold every acknowledged write, and rebuilt the shard without it.

**Cause.** `MayLoseWrites` counted the survivors, and not whether they were restored. So the command overrode the check that had protected the write.

**Fix.** A survey reports whether each replica is restored. A rebuild is lossless only if a majority is, or if no voter is absent. Otherwise the
command names the unproven nodes and needs `--assume-intact-disks` or `--accept-data-loss`. The first exists because the second also allows a rebuild from a
minority, which a partition can turn into a fork. The fence records the consent, so that an interrupted rebuild still resumes.

**Cost.** After a reboot of bare survivors, `--confirm` alone refuses. After a restart of their processes, the [marker](rollback-timeout-serves-old-value.md)
makes the command unnecessary. Survivors of protocol version 2 never count as restored.

**Tests.** `TestShardWaitsForTheOnlyHoldersOfAWrite`, `TestPartitionedIntactMajorityIsRebuiltWithoutLoss` and
`TestAcknowledgedWritesSurviveRebootWithLossOfZoneAndJournalDisk`.
