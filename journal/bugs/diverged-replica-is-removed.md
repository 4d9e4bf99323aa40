# A diverged replica was removed after a crash

**Found by** an independent tester (a model), with processes.

**Symptom.** The voters of a superseded rebuild started after SIGKILL. In some runs one of them logged a divergence, and removed that replica in the same tick.

**Cause.** The crash lost the applied state, so the replica started from the tentative result of its rebuild. A report of the winner arrived before
the entry with the history ID was applied again, and became the newest membership. The later contradiction did not undo that.

**Fix.** Just before a removal, the replica compares its history with that membership again, and discards the membership if they contradict.
That alone still removed a replica that took over 4 s to apply the entry, as an in-process test showed. So the removal also waits until the committed entries are applied.
It cannot wait for ever: the same worker applies and removes, and a replica that needs a snapshot to continue does not wait.

A removal after a merge in the other history waits too, and then compares again (`TestMergeRemovesNoReplicaWhoseLogIsUnapplied`).
The absorbing shard's worker waits with it. That cannot form a cycle, because a worker waits only for shards to its right.

**Cost.** One comparison for each removal. A removed replica first applies its committed entries.

**Tests.** `TestStateAdoptedBeforeTheLogIsAppliedRemovesNoDivergedReplica`, `TestDivergedReplicaIsNotRemovedWhileItsLogIsUnapplied`. Without the fix, `TestRebuildWithoutAHistoryIDDivergesFromOneWithAnID` also fails in some runs.
