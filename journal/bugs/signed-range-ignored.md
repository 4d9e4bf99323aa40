# An unsigned `If-Range` lifted a signed `Range`

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** The holder of a URL that was signed for six bytes got the whole object.

**Cause.** HTTP lets `If-Range` override `Range`, and it needed no signature. `If-Match` and `If-None-Match` override the date conditions in
the same way.

**Fix.** Each of the three must be signed if the header that it overrides is, and gets 403 otherwise. A browser that resumes a download
signs neither.

**Cost.** None.

**Test.** `TestUnsignedHeaderCannotOverrideSignedHeader`.
