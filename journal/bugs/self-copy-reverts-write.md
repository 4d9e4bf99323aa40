# A self-copy with a checksum algorithm reverted an acknowledged write

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** A PUT, DELETE or tag change that was acknowledged during a CopyObject of the key onto itself with
`x-amz-checksum-algorithm` was undone, in 30 of 30 tries.

**Cause.** That copy read the object and then committed an ordinary PUT, with only the client's conditions.

**Fix.** `Conditions` has a write ID and a revision, which the shard compares with the current record. The copy sets them to the
version that it read, and starts again from the read if they differ. An ETag would miss a tag change and a PUT of equal bytes.

**Cost.** A replica of protocol version 2 would ignore the new fields, so during an upgrade this one kind of copy gets 503.
A copy that races with a write, or with compaction, transfers the bytes again.

**Tests.** `TestSelfCopyWithChecksumKeepsConcurrentWrite` and `TestKnownIssueSelfCopyWithChecksumIsRefusedDuringUpgrade`.
