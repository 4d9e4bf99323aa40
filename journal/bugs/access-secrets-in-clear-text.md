# A disk showed every secret access key, also with a master key

**Found by** a tester (a model), from the manual's own caveat.

**Symptom.** Each disk has a copy of the cluster map, with the secrets. Whoever had one disk could read the encrypted objects through the S3 API.

**Cause.** The master key covered only the bytes of objects.

**Fix.** The controller [wraps each secret](../decisions/wrapped-master-keys.md#access-keys) with the key in use. A node then writes a whole new copy of its map, because a delta would leave the old one.

**Left.** A secret from before the master key, or before the upgrade, stays in the journal's files until they are compacted. The manual says to replace such keys.

**Cost.** Two lookups in a map for each request. A node without the master key serves no request, and the loss of that key ends all access keys; `tyto key create` needs only the join token.

**Tests.** `TestSecretsOfAccessKeysAreWrapped`, `TestFirstMasterKeyRemovesSecretsFromTheSavedMaps`, `TestLostMasterKeyIsReportedWithItsObjects`.
