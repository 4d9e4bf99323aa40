# The status said that reads fail, for an extent that no record references

**Found by** a tester (a model), after decommissions had stopped waiting for the snapshot window.

**Symptom.** Three nodes were replaced by smaller ones, which rewrote the encoded data with a narrower code. After a zone and a disk failed, the status said "Some data has no reachable copy: reads of 18 MiB fail". Every GET succeeded.

**Cause.** The source of the rewrite stays for the snapshot window, with fewer fragments than its code has. The count of unreadable extents left it out, but the bytes by number of copies did not.

**Fix.** An extent without a reference never counts as bytes without a copy.

**Test.** `TestExtentOnFiveFailedDisksIsReportedUntilNoRecordReferencesIt`.
