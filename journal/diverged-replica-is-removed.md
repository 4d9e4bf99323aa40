# A diverged replica was removed after a crash

**Found by** an independent tester (a model), with processes.

**Symptom.** The voters of a superseded rebuild started after SIGKILL. In some runs one of them logged a divergence, and removed that replica in the same tick.

**Cause.** The crash lost the applied state, so the replica started from the tentative result of its rebuild. A report of the winner arrived before
the entry with the history ID was applied again, and became the newest membership. The later contradiction did not undo that.

**Fix.** Just before a removal, the replica compares its history with that membership again, and discards the membership if they contradict.
By reading, a replica that does not apply that one entry within the 4 s before the removal is still removed.

**Cost.** One comparison for each removal.

**Test.** `TestStateAdoptedBeforeTheLogIsAppliedRemovesNoDivergedReplica`. Without the fix, `TestRebuildWithoutAHistoryIDDivergesFromOneWithAnID` also fails in some runs.
