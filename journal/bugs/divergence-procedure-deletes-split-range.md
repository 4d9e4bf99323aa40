# Keeping the returning history deleted it, if the serving history had split the shard

**Found by** an independent tester (a model).

**Symptom.** After all steps of the manual, an acknowledged PUT gave 404 and a deleted object was back, with a healthy status.

**Cause.** The cluster map listed the other history's new shard. The rebuild took that for a split that its origin had missed, and deleted the origin's rows from the split key on.

**Fix.** `tyto recover` rebuilds no shard from a minority while the ranges of the two histories conflict. With the tester's script it now refuses, and the node stays diverged.

**Cost.** The returning history cannot be kept in that case.

**Left.** A restart before the rebuild defeated the check, until [replicas stored their divergence](divergence-forgotten-at-restart.md).

**A second find.** If only the returning history had split, step 4 waited for a shard that only step 5 can complete. The manual now exempts that shard. With that step, the whole procedure later kept the returning history on nine processes (one run).

**Test.** `TestRebuildIsRefusedIfTheRangeOfADivergedShardHasChanged`.
