# The manual's backup and migration omitted keys and changes, and every check exited with 0

**Found by** a tester (a model), in two ways.

**Symptom.** 1. Of two keys that differ only in Unicode normalization, the backup had one. A key with `//` was not restored. 2. A later pass kept a tag that the source had removed, and a lifecycle rule then deleted the object.
The backup also kept a replaced `Content-Type` and user metadata.

**Cause.** The clients, not the server. rclone and `mc` treat keys as paths and select objects by size, time or MD5. `rclone check` has the same view of the keys as the copy, and compares no header.
CI ran commands like the manual's, but not the manual's, and with none of these inputs.

**Fix.** `scripts/sync-bucket.py` compares the exact keys, bytes, headers and tags through the S3 API, copies what differs, compares again, and names what is left. It is the whole backup and restore, and the last step of a migration.
The backup is a versioned bucket of its own instead of `--backup-dir`.

More flags and a `diff` of the listings were the smaller change. They only detect: rclone cannot copy `.` or `x/../y` at all, and no flag compares tags. So a bucket with one such key could never be backed up.

The script copies a multipart object by its original parts, so the ETags agree and a later pass need not read the source. It lists the target at the end, because a store that normalizes a key can answer a HEAD of the original one.
At first it copied every object again after rclone, which adds `btime` as well as `mtime`.

**Cost.** A pass makes five requests for each object, from one Python process, and holds the keys in memory.

**Tests.** `test/clients/test_migration.py` extracts every code block of the page and runs it: `test_moving_in_as_printed`, `test_backup_and_restore_as_printed`, `test_backup_fails_for_each_key_that_the_other_store_cannot_hold`.
