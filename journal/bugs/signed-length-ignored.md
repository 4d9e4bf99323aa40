# `Transfer-Encoding` lifted a signed `Content-Length`

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** A URL that was signed for 10 bytes stored 5,000.

**Cause.** An unsigned `Transfer-Encoding: chunked` made the length unknown, while the signed header stayed in the request.

**Fix.** A signed `Content-Length` is enforced on a chunked body. A client that sends both headers with the correct length still works.

**Second route.** An unsigned `x-amz-content-sha256` header can select a streaming mode, but that mode is the last line of the canonical
request, so only the signer can choose it. The test shows the refusal otherwise.

**Cost.** None.

**Test.** `TestSignedContentLengthIsEnforced`.
