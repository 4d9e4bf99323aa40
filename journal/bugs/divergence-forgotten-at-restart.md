# A rebuild after a restart deleted keys of a diverged replica

**Found by** the developers (models), as a limit of [the check of key ranges](divergence-procedure-deletes-split-range.md).

**Symptom.** The serving history had split a shard, and the diverged node restarted while all others were stopped.
`tyto recover --accept-data-loss` then deleted that node's keys beyond the split.

**Cause.** Only polls showed a divergence, and after the restart nobody answered them. The split looked like one that the replica had missed.

**Fix.** Each log record says whether the replica has diverged. After a start, the survey reports that until the replica has an entry of a current leader.
The status and the handling of messages still rest on polls alone: a voter of the serving history can count as diverged while its majority is down, and must rejoin it.

**Cost.** One log record for each change. A restart no longer lifts the refusal. A divergence that was never reported is not stored.

**Tests.** `TestRebuildAfterARestartKeepsTheRangeOfADivergedShard`, `TestLoggedDivergenceEndsOnceTheReplicaHasALeader`.
