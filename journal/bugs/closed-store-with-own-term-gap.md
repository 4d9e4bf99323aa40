# A closed store with a term gap of its own hid its divergence

**Found by** an independent tester (a model), in the [fix for missing stores](missing-store-hides-divergence.md).

**Symptom.** Eight nodes were restored to snapshots from before three reboots and ten PUTs. The ninth returned with its journal disk unmounted.
The status was healthy, and a scrub deleted all of its copies of those objects.

**Cause.** The node only checked whether a saved position was in a gap of the serving history. The reboots had raised its terms beyond that gap.
An open replica also compares its own gaps, which were not saved.

**Fix.** The last data disk saves each replica's state in `store-lineages` when its gaps, generation or frozen flag change. A closed store passes those states to the
functions that judge an open replica (`contradictsState`, `excludesLineage`, `excludesOwnMerge`, `lacksTermGapOf`).
A state and a position each describe a prefix of the store's history and are judged separately, so the two files need no common commit.

Two options were rejected without a trial. All gaps in `diverged-stores` would let a file that is replaced every second grow without a limit.
Only the last few gaps would omit the one that conflicts, and a missing history ID would look like another history.

**Cost.** One more file replacement per node, at most once a second, after a recovery with a gap, a split, a merge or a change of voters. `diverged-stores` is unchanged.

**Tests.** `TestClosedReplica…`, `TestLineageChangesWithATermGapButNotWithAnEntry`, `TestSavedLineagesAloneShowTheDivergenceOfAMissingStore`.

On nine processes, the tester's script kept 0 of 3 copies before the fix, and 6 of 6 after it, with all six shards reported. Without the rollback, no node was reported.
With six shards and three reboots, `diverged-stores` had 280 bytes and `store-lineages` 3,145.
