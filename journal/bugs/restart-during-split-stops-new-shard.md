# A restart during a split stopped the new shard while a zone was down

**Found** by an independent tester (a model), in a review of the [marker](rollback-timeout-serves-old-value.md), which had introduced it. Six processes were killed while
some flushed a split. The new shard gave 503 until the third zone returned.

**Cause.** Those stores applied the split again before the parent's marker was confirmed. The new replica decided only at its creation whether it could skip recovery.

**Fix.** It repeats that check until it has recovered, also after a further restart. The parent's confirmed floor is the proof, as before. It costs nothing.

**Test.** `TestRestartDuringASplitLeavesTheNewShardAvailable`.
