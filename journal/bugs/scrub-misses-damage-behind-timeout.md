# A scrub did not count damage behind a read that timed out

**Found by** a review of the project's own records (a model).

**Symptom.** The replica was repaired, and the report said that nothing was.

**Cause.** After a timeout of the local read, a restore takes the bytes from other replicas and overwrites the local ones unread.

**Fix.** Unless damage is known already, the restore compares the local bytes in the queue slot of its write, where no timeout applies.

**Cost.** One more read, only after a timeout.

**Tests.** `TestScrubCountsDamageBehindAReadTimeout`. `TestScrubDoesNotReportAReadTimeoutAsDamage` is unchanged.
