# A completion and a large self-copy committed plaintext under a default encryption

**Found by** a tester (a model), who compared the manual's exceptions with its promise.

**Symptom.** After PutBucketEncryption, an unencrypted upload with all its parts could be completed, and a self-copy of plaintext above 5 GiB added a plaintext version.

**Cause.** Both were allowed on purpose, because they write no byte. But each creates an object, dated after the default, that is not encrypted.

**Fix.** Both get `400 InvalidRequest`. The completion is checked against the configuration under which it commits, so a default that is set meanwhile counts too. A repeated completion of an object from before the default still succeeds.
A restore of a plaintext version [still keeps it as it is](../decisions/encryption-at-rest.md#smaller-decisions).

**Cost.** Such an upload must be sent again, and such a copy made in parts.

**Tests.** `TestDefaultRefusesTheCompletionOfAPlaintextUpload`, `TestDefaultRefusesALargePlaintextSelfCopy`.
