# After a zone's rollback across a merge, the merged shard never elected a leader

**Found by** seed 128 of the simulation, in one run of the 200 seeds and in 1 of 20 replays.

**Symptom.** Every voter ran, but a shard had no leader 30 s after the faults. No data was lost.

**Cause.** One zone had missed a merge, and a second was rolled back to before it. The holders of the merge started last.
A starting store answers polls at once, but sends its own only after `RecoveryWait`. So the replicas of the absorbed shard saw its tombstone,
and completed their recovery with a floor that no log reaches. They could not vote. But a recovered replica without a freeze counts as a
[rival](../decisions/rival-memberships.md), and five rivals stop the recovery of the merged shard. Only its leader could have removed them.

**Fix.** A replica that is not frozen does not complete its recovery with that floor. It is then in the state that the rule for rivals expects:
the first poll of the merged shard stops it for good. Five restored voters still give it a lower floor, as before.

**Rejected.** A recovered replica with that floor could answer that it is no rival. But it still acknowledges entries, and its floor can fall later, so that needs a new argument for safety.
A replica that stays passive needs none.

**Cost.** None was measured. Such a replica follows no leader until five restored voters have answered it.

**Test.** `TestHoldersOfAMergeThatAZoneForgotRecoverIfTheyStartLast`, which failed in 10 of 10 runs without the fix.
