# A merge made a replaced journal store count as diverged

**Found by** a tester (a model), 12 s after the replacement of a journal disk in a run of random faults. The node reported lost writes for good, and deleted no replica.

**Cause.** A replica that applies a merge first claims the merged range, and publishes the whole state only after a flush. The claim had the new range and generation,
but not the term gaps that it inherits from the absorbed shard. A node compares the saved states of its closed store with the leaders' every second.
A leader that has absorbed a shard and lacks its last gap means a divergence, and that verdict is final.

**Fix.** The claim takes the inherited gaps and the end boundary with the range. The merge is committed by then, so they are facts of the serving history.
That also covers `GetLineages`, which would have saved the partial state until the next change of generation. No other site changes a part of a published state.

**Test.** `TestClosedReplicaHasNotDivergedWhileTheMergeOfItsShardIsFlushed`.

**Cost.** None. A false verdict that release 0.4 has saved stays, because it keeps no states to compare again.
