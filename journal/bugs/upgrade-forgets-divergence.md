# An upgrade during the divergence procedure forgot the divergence

**Found by** an independent tester (a model), with processes.

**Symptom.** A node that `b42705b` had reported as diverged was upgraded between steps 1 and 2 of the procedure. The other history had split the shard.
The rebuild was not refused, and deleted the node's keys beyond the split.

**Cause.** `b42705b` does not log a divergence, and after step 1 the node reaches no voter of the other history.

**Fix.** The node's disk equals that of a replica that has only missed the split, but its map shows that the upgrade is incomplete. In that state `tyto recover`
rebuilds no shard from a minority if a reachable replica conflicts with a range that only the map knows. That also covers survivors that still run `b42705b`.
On nine processes, the former build rebuilt six shards and lost the diverged value, and this one changed nothing.

**Cost.** During an upgrade, survivors that have really missed a split must wait for another voter. If none returns, they need the `tyto recover` of `b42705b`;
a downgrade is possible for as long as this refusal applies.

**Not built.** A rebuild could keep the keys beyond the split as a rebuilt shard of their own. It would have to create that shard without a survivor to fence.

**Left.** By reading, the last node of an upgrade can register and lose all other nodes in the 2 s before its first poll. It was then not reported since its start, and is rebuilt like any survivor.

**Tests.** `TestRebuildAfterAnUpgradeKeepsTheRangeOfADivergedShard`, `TestRebuildDuringAnUpgradeKeepsADivergedHistoryWithTheSameRange`.
