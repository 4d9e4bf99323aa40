# A sector that stayed unreadable blocked the seal of an extent

**Found by** an independent reviewer (a model), with processes on ext4 over a faulty block device. A regression of [the read-back](unremapped-sector-counts-as-repaired.md).

**Symptom.** The writer crashed while one replica was the longest, and that replica had a sector that a write does not fix. The extent stayed open, so neither that copy nor one that was lost later was rebuilt.

**Cause.** A seal restores the longest replica in place, and the failed read-back ended that restore. Every retry chose the same replica, and only a later step can replace it.
The examination of a late replica and the extension of the shorter write replicas had the same fault.

**Fix.** Those three set `tolerates_failed_overwrite`. The restore then continues and reports `has_failed_overwrite`, and the replica is recorded as incomplete.
Scrub and the completion of a copy still fail, which moves the replica to another disk. The check of a lost last batch is unchanged: it runs on a disk whose restore has just passed the read-back.

**Cost.** Two optional protocol fields. Until the other copies are verified, the row of such an extent lists no complete one.
A coordinator of b42705b does not set the field, so its seal on an upgraded node with such a sector waits until the coordinator is upgraded too.

**Tests.** `TestSectorThatStaysUnreadableDoesNotBlockASeal` and `TestSectorThatStaysUnreadableDoesNotBlockTheExaminationOfALateReplica`.
`TestKnownIssueSealOfTheLastReleaseWaitsOnASectorThatStaysUnreadable` sends the request of the old coordinator. Tolerating the failure by default was rejected:
that coordinator ignores `has_failed_overwrite`, and would record a damaged replica as intact.
