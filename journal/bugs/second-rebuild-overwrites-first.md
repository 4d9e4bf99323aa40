# A second rebuild overwrote the committed writes of the first

**Found by** an independent tester (a model), with processes.

**Symptom.** A node crashed between the fence and the snapshot of a rebuild, and later survived that rebuild's other voters. After a second
`tyto recover --accept-data-loss`, those voters returned and lost their acknowledged writes, and none was reported as diverged.

**Cause.** The fence gave the second rebuild number 2, but its term gap ended at the start of rebuild 1, which it took to be interrupted.

**Fix.** The gap ends at the start of the new rebuild. Only the tentative state of a skipped rebuild is exempt from it, also after a merge.
This needs no history ID, so it also covers a first rebuild by `b42705b`.

**Cost.** By reading, a node of `b42705b` that returns with such a tentative state counts as diverged until it is upgraded.

**Test.** `TestSecondRebuildKeepsTheCommittedWritesOfASkippedRebuild`.
