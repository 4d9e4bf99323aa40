# After a write through a clock an hour ahead and a DELETE, a newer version got 304

**Found by** an independent tester of the core (a model).

**Symptom.** After 4,096 other deletions in the shard, the key's next version was dated an hour before the deleted one.

**Cause.** To keep one wrong clock from dating other keys, an eviction discarded the tombstones that were over 30 minutes ahead of the deleting
gateway, and a write ignored such a floor. One DELETE through a clock that was behind could discard all correct tombstones too.

**Fix.** From protocol version 3 no time is discarded or ignored. A command says which rule applies, so all replicas agree during an upgrade.
This reverses the choice in [version-times.md](../decisions/version-times.md#limits): a date in the future is safe for every condition, and a wrong 304 is not.

**Cost.** If thousands of versions from a clock that is ahead are deleted in one shard, its new versions can get their time until the other clocks reach it,
and an equal date counts as modified. Such writes need a client whose clock is as far ahead, or their signatures are refused. A key that
was written through such a clock keeps its time, as before: any lower time would give a 304 to a client that holds the old date.

**Not fixed.** Records from before protocol version 2 do not say whether their second is shared. That information was never stored, and nothing
tells such a record from a later one (`TestVersionsOfTheFirstReleaseDoNotShareTheirDate`).

**Tests.** `TestDeletedTimeOutlastsEvictionUnderAnyClocks` fails under the old rule. `TestMinorityOfTombstonesFarAheadChangesNoOtherKey` holds the limit above.
`TestClockFarAheadChangesNoOtherKey` now covers the old rule, with `InProtocolVersion2` in its name.
