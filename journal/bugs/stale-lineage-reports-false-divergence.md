# A saved lineage outlived a restore and caused a false divergence

**Found by** an independent tester (a model), in the [fix for closed stores with term gaps](closed-store-with-own-term-gap.md).

**Symptom.** A node's last data disk was replaced, all journal disks were then restored to older snapshots, and later that node's journal disk was replaced.
The node was reported as diverged and freed no space, although it had followed the serving history. No data was lost.

**Cause.** The node reused a state from `store-lineages` while its gaps, generation and frozen flag equalled those of the open store.
After the restore, that state (term 3, index 305) belonged to the discarded history, and contradicted the leader's higher term at a lower index.

**Fix.** Each opening of a store starts with empty lineages, so only states that this store produced since then are reused.
The loaded states still serve for a store that does not open.

**Cost.** One more replacement of `store-lineages` each time a store opens. The format is unchanged.

**Test.** `TestOpenStoreReplacesTheLineagesOfADiscardedHistory`. On nine processes, the tester's script showed the false report in 2 of 2 runs before the fix,
and a healthy cluster in one run after it.
