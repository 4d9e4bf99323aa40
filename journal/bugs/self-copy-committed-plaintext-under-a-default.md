# A copy onto itself committed plaintext after PutBucketEncryption had returned

**Found by** a tester (a model).

**Symptom.** With a gateway whose messages took 300 ms, 3 or 4 of up to 11 copies in progress added a plaintext version.

**Cause.** The gateway chose to share the bytes under the configuration that it had read. The shard refused that generation, but the client library repeated the same command under the new one.
Only the commit path of new bytes checked for a new default.

**Fix.** The commit that shares bytes takes the bucket under which it was decided, and is never repeated: any change of the configuration starts the copy again from its read. Copying the check of the
default to this path would have left the next setting to be forgotten in the same way. A completion checks the default before each of its commits.

**Cost.** One more read for a copy that overlaps a change of the configuration.

**Test.** `TestSelfCopyDoesNotShareBytesUnderAReplacedConfiguration`.
