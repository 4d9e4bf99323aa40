# A queued mark outlived the discard of its marker

**Found by** a review of [the repeated recovery](copied-node-admitted.md#an-original-that-returns) (a model), and reproduced with scripted peers.

**Symptom.** A replica learned of a later boot of its store during a log sync, and was killed during the next one. Its next process counted as
intact and recovered with four reports, although it might lack the promises of that later boot.

**Cause.** `discardMarker` changed only the synced mark. A mark that waited for the log still said "restored", replaced it, and was written with the raised boot ID.

**Fix.** A queued mark is not restored if the boot ID has changed since it was made.

**Cost.** None.

**Test.** `TestI3CrashDuringARepeatedRecoveryLeavesNoRestoredMark`.
