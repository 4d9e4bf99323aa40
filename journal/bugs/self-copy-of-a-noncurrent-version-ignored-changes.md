# A copy of the noncurrent version `null` onto its key reverted a concurrent write

**Found by** a tester (a model).

**Symptom.** With versioning suspended, a PUT during such a copy was acknowledged, and then no version had its bytes.

**Cause.** A copy that moves bytes made its commit conditional only on a current source, as if a noncurrent one could not change. But a PUT replaces `null`, and any version can be tagged or removed.

**Fix.** The shard compares the source's fingerprint ([version-fingerprints.md](../decisions/version-fingerprints.md)), and the copy starts again if it differs. Until every node is upgraded, such a copy gets 503.

**Cost.** Up to three more row reads in that commit.

**Test.** `TestSelfCopyOfANoncurrentVersionSeesItsChanges`.
