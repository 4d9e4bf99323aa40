# `--assume-intact-disks` accepted disks that were known to be rolled back

**Found** by an independent tester (a model). Three survivors had logged their rollback, but the command rebuilt the shard from them and lost a write.

**Cause.** The survey did not carry what the marker had shown.

**Fix.** It does. Such survivors do not count towards the majority, and the command names them. The shard then needs `--accept-data-loss`.

**Test.** `TestShardWaitsForTheOnlyHoldersOfAWrite`.
