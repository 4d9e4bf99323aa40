# Two histories with equal terms passed as one

**Found by** the developers (models), as [a limit of term gaps](term-gaps-forgotten.md). It was reproduced in memory, not with processes.

**Symptom.** A replica followed the leader of another history, and no divergence was reported. For two recoveries that takes overlapping random terms.
A second trigger needs no chance: two rebuilds from survivors that know nothing of each other have the same number, and so the same terms and indexes.
A replica of the first became a voter of the second with no report.

**Cause.** Raft takes entries with the same term and index to be equal, and term gaps compared only those numbers.

**Fix.** The first entry after a term gap or a rebuild holds a random ID of 64 bits, which the shard's state keeps with the gap. Splits and merges pass it on.
An append names the ID of the entry that precedes it.

| A replica has the same position under another ID | Result |
|---|---|
| The entry is committed, is another replica's last applied one, or starts both histories | The replica has diverged |
| Otherwise | It rejects the append, and the leader replaces its entries from the commit index on |

The ID is written into the empty entry that the library appends for a new leader. A second entry was considered: a leader can fail between the two,
which leaves a gap without an ID.

`haveConflictingGaps` also compared the gaps within one list, so a list with gaps of two histories conflicted with itself. It now compares only the gaps that differ.

**Cost.** A new kind of entry, used once every node has protocol version 3. Each append of a shard with an ID grows by 10 bytes.

**Tests.** `term_gap_collision_test.go`, `TestListOfTermGapsDoesNotConflictWithItselfOrItsSuffix`.

## What remains

If both histories began before the upgrade was complete, neither has an ID (`TestLimitHistoriesWithoutIDsAndWithTheSameTermGapPassAsOne`).
An ID that is assigned later cannot tell the other history from a replica that only lags.

A replica that missed a merge is reported as diverged if `b42705b` has since dropped its gap from a full inherited list
(`TestLimitAbsorbedReplicaWhoseTermGapWasDroppedCountsAsDiverged`, on states alone). It keeps its data. Its state and the list equal those of a revived shard,
so exempting full lists, as that release did, would again delete one.

A shard's own list is safe when cut to 32 gaps: two gaps of one history never conflict (`TestTruncatedTermGapsAgreeWithEveryStateOfTheirHistory`).
