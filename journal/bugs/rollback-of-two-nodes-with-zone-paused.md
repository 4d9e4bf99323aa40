# Two rolled-back nodes and a paused zone lost a write

**Found** by an independent tester (a model), from the documented limit on a rolled-back zone. Four voters missed a write, two holders were rolled
back, and the other three were paused. The shard served the old value after 17 s.

**Cause.** The absence timeout applied to three silent voters.

**Fix and cost.** It [applies to one](rollback-timeout-serves-old-value.md). This case rules out a timeout for silent voters that share a zone.

**Test.** `TestShardWaitsForTheOnlyHoldersOfAWrite/two_rollbacks`, with and without a reboot.
