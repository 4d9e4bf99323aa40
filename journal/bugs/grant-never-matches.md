# `tyto key create` accepted grants that can never match

**Found by** an independent tester of the clients (a model).

**Symptom.** `--grant read:s3://lake/raw` and `--grant read:LAKE` created a key whose requests all got 403.

**Cause.** The parser took any text before the first `/` as the bucket, here `s3:`.

**Fix.** The admin API refuses a grant with a scheme, with a name that CreateBucket would refuse, or with a prefix that is longer than any key.
Every release has had the same rule for bucket names. Stored grants are not parsed again, so existing keys load and are listed as before.

**Cost.** A script that passes such a grant now fails. A node of `b42705b` still accepts it.

**Tests.** `TestNewKeyRefusesGrantsThatCannotMatch`, `TestStoredKeyKeepsAGrantThatCannotMatch`.
