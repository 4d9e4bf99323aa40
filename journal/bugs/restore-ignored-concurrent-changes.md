# `tyto restore` removed versions, or replaced concurrent writes, and exited with 0

**Found by** a tester (a model).

**Symptom.** After versioning was suspended during a restore, 1,494 of 1,500 keys lost their version `null` for good. A concurrent write that kept the ETag, such as a new `_SUCCESS`, was replaced or deleted.

**Cause.** The command checked the versioning once, and the only condition of a write was the listed ETag.

**Fix.** Each write names the fingerprints of the newest version and of its source, and the shard also requires enabled versioning ([version-fingerprints.md](../decisions/version-fingerprints.md)). The command refuses a cluster that lists no fingerprints.

**Cost.** A restore needs a completed upgrade.

**Test.** `TestRestoreCommitsOnlyIfTheListedVersionsAreUnchanged`, `TestChangeDependsOnTheListedVersionsAndUndoesEncryption`.
