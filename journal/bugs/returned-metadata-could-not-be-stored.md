# Tyto refused metadata that it had returned itself

**Found by** a tester (a model), in [the fix that returns headers in ASCII](responses-lacked-version-ids.md), before any release had it.

**Symptom.** An object with 1,355 bytes of UTF-8 metadata could not be copied by `sync-bucket.py`, rclone or `mc`: `MetadataTooLarge`. And a migration from a store that returns raw bytes failed its comparison for every object with a non-ASCII header.

**Cause.** A response encodes such values, which adds about 60%. A write counted the encoded form against the 2 KiB, and the script compared the two forms as text.

**Fix.** The limit counts the decoded size, and the script compares decoded metadata and percent-encoded content headers. The value is stored as it was sent.
Decoding it, as S3 does, would change what a program reads back that stores an encoded ASCII word today.

**Tests.** `TestReturnedMetadataCountsWithItsOriginalSize`, `test_non_ascii_headers_survive_a_migration_and_a_backup`.
