# `tyto restore` missed differences, and failed under a policy that requires encryption

**Found by** testers (models).

**Symptom.** It reported "0 to restore" for a key whose encryption, master key or checksum had changed, and for any change of headers if its access key could not read the tags of versions.
Under a policy that denies writes without `x-amz-server-side-encryption`, it got 403 for an encrypted version.

**Cause.** The listing had neither the encryption nor the checksum, and omits all metadata without that permission, which the command took for empty metadata. Its copies had no encryption header.

**Fix.** The listing of versions has the encryption, the master key's ID and the checksum, which is withheld under SSE-C. The command compares them, and fails if a version that it must compare has no metadata.
It sends `AES256` for an SSE-S3 version. Alone, that header asks for the current master key and so for new bytes; together with the source's fingerprint it keeps them.

Comparing content IDs was rejected: a key that was written again with the same bytes and settings would get a needless version.

**Cost.** About 60 more bytes for each listed version with `metadata=true`.

**Test.** `TestChangeDependsOnTheListedVersionsAndUndoesEncryption`, `TestRestoreThatRepeatsAES256SharesTheBytesOfAFormerMasterKey`.
