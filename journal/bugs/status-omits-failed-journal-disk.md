# Status omitted a failed journal disk

**Found by** an earlier review of the operator's tools (a model).

**Symptom.** After the node had opened a new store on a data disk, neither `tyto status` nor the console showed that a disk needed replacement.

**Cause.** A heartbeat described only the data disks.

**Fix.** It also names a journal disk that has failed or is unmounted. The status has it as `failed_journal_disk`. Like a failed data disk, it does not affect `healthy`.

**Cost.** Two more `statfs` calls for each heartbeat.

**Tests.** `TestHealthyStatusNamesAFailedJournalDisk`, `TestHealthyStatusPrintsFailedDisksAndNodes`.
