# A diverged node deleted the bytes of its own history

**Found by** a developer (a model), through a flaky test: `TestOperatorResolvesADivergenceForTheReturningZone` failed in 2 of 21 runs.

**Symptom.** After the operator had kept the returning history, an acknowledged object was unreadable, or the status reported a lost extent.

**Cause.** No record of the serving history referenced those bytes, so it reclaimed the extent, sometimes within 20 s.
The diverged nodes kept their records, but deleted their copies like any other node. The manual listed that as a loss.

**Fix.** A node with a diverged replica, also one [from before its restart](divergence-forgotten-at-restart.md), refuses every deletion of an extent replica.

**Cost.** Such a node frees no space until its store is set aside. Bytes with no copy on a diverged node can still be reclaimed.

**Test.** `TestDivergedNodesKeepBytesThatTheServingHistoryDoesNotReference` failed in 2 of 2 runs before, and passed 21. The flaky test passed 60 runs unchanged.

## Without an open store

An independent tester (a model) filled the diverged node's journal disk. The store failed, the refusal ended with it, and 10 of 10 objects were lost in 4 of 4 runs.
A node now remembers the divergence of a store that has failed (`TestDivergedNodeDeletesNoReplicaAfterItsStoreHasFailed`).

A restart without the store, or a new store, still ended the refusal, and the node could delete the old store as replaced.
Another tester (a model) showed both with a stall of the journal disk for 38 s, after which a running node replaces its store.
Now every disk lists the diverged stores in `diverged-stores`, with their shards and the label of their disk. While the list has an entry, the node deletes
no replica, keeps that store and is named in the status. An entry ends when the store is open and follows leaders, or when a start finds its disk without it.
An absent disk proves nothing, because it may only be unmounted. On nine processes, a node with an unmounted journal disk kept 0 of 8 copies before, and 8 of 8 after.

**Cost.** If the disk of a diverged store is lost, an operator must delete the file. `b42705b` ignores it.

**Tests.** `TestDivergedNodeThatStartsWithoutItsStoreDeletesNoReplica`, `TestDivergedNodeWithANewStoreKeepsReplicasAndTheOldStoreUntilItIsSetAside`,
`TestRunningDivergedNodeDeletesNoReplicaAfterItHasReplacedItsStore`.

The time before the report has [its own fix](deletion-before-divergence-is-found.md).
