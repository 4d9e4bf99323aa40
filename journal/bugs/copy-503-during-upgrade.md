# Two kinds of copy got 503 during a rolling upgrade (one is open)

**Found by** a reviewer of the S3 changes (a model).

**Symptom.** On an upgraded node of a mixed cluster, a quarter of the copies to a key that another client deleted got 503 although they were
applied. Every self-copy with a checksum algorithm got 503.

**Cause.** The fixes of [the copy's time](copy-result-time-goes-back.md) and of [the self-copy](self-copy-reverts-write.md) refused what a
replica of protocol version 2 cannot prove.

**Fix of the first.** The copy succeeds, and its result omits `LastModified`. Returning the proposed time would bring back the wrong answer.
A client that requires the element still fails.

**The second is not fixed.** In protocol version 2, the only command that compares a write ID and revision cannot change a checksum, and a
PUT can compare only the ETag. With `If-Match`, the copy would still revert an acknowledged change of tags or metadata. The refusal changes
nothing, and ends with the upgrade.

**Tests.** `TestUnreportedStoredTimeIsProvenOrOmitted`, `TestCopyResultOmitsUnknownTime` and
`TestKnownIssueSelfCopyWithChecksumIsRefusedDuringUpgrade`.
