# A rule that retains versions stalls a shard after the newest ones were deleted

**Found by** a tester (a model), on real processes, in 2 of 2 runs.

**Symptom.** One key had 160,000 versions, and the newest 150,000 were deleted by ID. Once a rule with `NewerNoncurrentVersions` began its sweep, PUTs of the shard got 503
for the remaining 30 s, and in a longer run for 130 s. GETs succeeded, and the status was healthy. With the oldest 150,000 deleted instead, no PUT failed.

**Cause.** From the code, without a profile: for each command, `isRemovableByRule` counts the newer versions with a new iterator from the start of the key's rows.
That steps over the Pebble tombstone of every deleted newer version, so an entry of 250 commands takes 37 million steps on every voter. The apply starts no compaction.

**Fix.** The commands of one entry that expire versions of one key share one count, until any other command intervenes. The results are the same, so it needs no protocol version.
Starting the count at the newest version would have helped only if no newer version outlived the deleted ones.

**Cost.** None. An entry still steps over the deleted rows once.

**Tests.** `TestEntryOfExpiriesVisitsTheDeletedNewerVersionsOnce`, which models Pebble's tombstones over an in-memory shard, and `TestExpiryCountsTheRetainedVersionsAgainAfterAnyChangeOfThem`.
