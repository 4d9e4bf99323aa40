# A write with an empty condition was unconditional

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** A PUT, copy, completion or DELETE with `If-Match:` and no value changed the key, and so did DeleteObjects with `<ETag></ETag>`.

**Cause.** An empty header and an absent one were the same empty string.

**Fix.** An empty condition on a write, an empty `If-Match` on a read, a malformed `x-amz-copy-source-if-*-since` and an empty `versionId`
on a write get `400 InvalidArgument`. A condition that the operation does not evaluate gets 501, like any header of another operation:
`If-Modified-Since` on a write, and `If-Match` or `If-Unmodified-Since` on a read of anything but an object. `If-Match: "*"` in quotes is an
ETag that matches nothing, and an empty `If-Range` selects the whole object. Dates of RFC 5322 and the year 1, which were dropped, are
evaluated.

**Not changed.** A read ignores an invalid date, which RFC 9110 requires. A quoted `"*"` in `If-None-Match` stays a wildcard, because the
other reading would overwrite the key.

**Cost.** Those requests were accepted before.

**Tests.** `TestEmptyOrMalformedConditionIsRefused`, `TestHeaderThatTheOperationCannotEvaluateIsRefused`, `TestConditionDateFormats` and
`TestConditionalPutAndDelete`.
