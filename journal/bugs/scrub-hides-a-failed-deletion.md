# A scrub counted a failed deletion of an orphan as skipped

**Found by** a developer (a model), from the code. A regression of [the fix for deferred deletions](scrub-fails-on-a-relisted-replica.md). It was not shown on real processes.

**Cause.** That fix took `STATUS_UNAVAILABLE` for a deferral. A store also gives that status for a failed lookup of the row, and for any error without a status of its own.

**Fix.** The response has the field `is_deferred`, and only that counts as skipped.

**Cost.** One optional field. A node checks only its own orphans, so an upgrade is not affected.

**Test.** `TestFailedDeletionOfAnOrphanIsNotSkipped`, which failed before.
