# A payload hash in a presigned URL was ignored in most spellings

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** A URL with `x-amz-content-sha256=` and the hash of the approved bytes stored any other bytes.

**Cause.** Only `X-Amz-Content-Sha256` selects the payload mode of the signature. Another spelling became a header that nothing read.

**Fix.** The body is verified against such a header, and a value that contradicts the signed mode gets 400. The canonical request is
unchanged, so these URLs work for the approved bytes. Two other declarations that nothing verified get 501: a checksum value on a copy, and
`x-amz-mp-object-size` outside a completion.

**Cost.** None.

**Tests.** `TestPayloadHashInPresignedQueryIsVerified` and `TestHeaderThatTheOperationCannotEvaluateIsRefused`.
