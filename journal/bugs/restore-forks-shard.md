# After a restore across voter moves, two groups led one shard

**Found by** a tester (a model), on real processes: in 3 of 3 runs with a decommission between the snapshots, and 2 of 3 with growth alone.

**Symptom.** The former voters had the earlier snapshots and started first. Both groups acknowledged PUTs, and gave 404 for the other's keys: 1,012 and 1,494 wrong answers
in 45 s. In the runs with growth, an object that was written after the restore vanished, and `tyto lost` found nothing.

**Cause.** Nothing ordered two memberships with fewer than five common voters. A voter of the other history counted as having answered, and a replica that agreed
with a majority of its own membership never counted as diverged. The controller's moves then removed replicas of both.

**Fix.** [The later membership polls the former voters](../decisions/rival-memberships.md), and waits or counts as diverged. That entry has the cost, and the cases that the procedure excludes.

**Tests.** `TestLaterVotersOfARestoreKeepTheirDataOnceTheEarlierOnesServe` and `TestLaterVotersOfARestoreWaitForTheEarlierOnes`, each with five, six and nine moves, a reboot, a split and a merge;
`TestLaterVotersOfARestoreFindAHistoryThatHasLeftTheFormerVoters`; `TestSeededRestoresOfDifferentInstantsServeOneHistory`; `TestRebootNeedsNoFormerVotersOfAZoneAndOneMoreNode`. The failpoint is `recovery-ignores-rivals`.
