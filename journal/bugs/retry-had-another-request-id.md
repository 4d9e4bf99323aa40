# A retry had another request ID than its first attempt, or none

**Found by** a tester (a model).

**Symptom.** Three cases in which a retry got 412 or `NoSuchKey` for its own write, or replaced or deleted a newer object: the SDK had refreshed its temporary credentials;
a policy had changed for an earlier key of a DeleteObjects; the only condition of a copy was on its source.

**Cause.** The ID covered the session's own access key ID, and an entry's index among the permitted entries. A condition on the source gave an ID only to a copy onto itself.

**Fix.** The ID covers the key at the root of the chain of sessions, and the index in the document. Every copy with any condition has one. Going through the other calls found two more
omissions: UploadPartCopy with a condition, and the entries without an `ETag` in a DeleteObjects that has one. A command still carries the former ID too, for a call that began before the upgrade.

**Cost.** A second SHA-256 of about 200 bytes with temporary credentials.

**Test.** `TestAttemptOfASessionNamesItsParent`, `TestAttemptsOfACallHaveOneEffectAndOneResultInAnyOrder`, `TestRetriedBatchOfDeletionsReportsItsMarkersBeforeItsDeadline`,
`TestOneETagMakesEveryEntryOfDeleteObjectsPartOfTheCall`, `TestRetriedCopyOfAPartGetsItsResultAfterItsSourceIsReplaced`, `TestRetryGetsTheResultFromBeforeTheUpgrade`.
