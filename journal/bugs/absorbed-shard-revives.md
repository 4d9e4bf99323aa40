# A merged shard revived, and its new writes were deleted

**Found** as a suspicion, and reproduced by an independent tester (a model). One zone missed a merge, one was rolled back to before it, and
the third was paused. The absorbed shard acknowledged a write, which vanished when the merge was applied. The status was healthy.

**Cause.** The absorbed shard outwaited the paused zone, and forgot its tombstones after 15 s. Its neighbor waited, and later replicated the merge, which
removed a replica that was not frozen.

**Fix.** The shard [no longer outwaits a zone](rollback-timeout-serves-old-value.md), and a merge's tombstone does not expire. An operator can still
rebuild such a shard, because a survey has no tombstones. So a merge or a snapshot deletes no unfrozen replica with a term gap that the merged state lacks.
That replica stops serving, keeps its data and is reported as diverged.

The test for this found a second fault. The absence timeout counted from the first five answers, so when a zone returned after a long wait, its last voter
was outwaited at once. It now counts from when only one voter is silent.

**Cost.** None beyond that of the wait. The flag is in memory, so after a restart the replica can serve until its neighbor has applied the merge again.

**Tests.** `TestI3MergeTombstoneOutlastsTheSilenceOfItsVoter`, `TestRebuiltShardIsKeptWhenItsLostMergeReturns` and `TestI3LastSilentVoterGetsTheWholeTimeout`.

**On real processes.** The report's script no longer gets its split from DELETEs, so it was ported to HEAD requests. An independent reviewer (a model) checked the port:
release `b42705b` acknowledged the PUT in 4 of 4 completed runs and lost it in 2, and the fixed build acknowledged it in neither of 2.
