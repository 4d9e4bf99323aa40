# An aws-chunked body without a streaming payload mode was stored with its framing

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** A PUT of 11 bytes in aws-chunked framing with `UNSIGNED-PAYLOAD` got 200, and the object had the 21 framed bytes.

**Cause.** `x-amz-decoded-content-length` was read only in the `STREAMING-*` modes, and ignored otherwise.

**Fix.** It is enforced in every mode: at once against `Content-Length`, or at the end of a body with `Transfer-Encoding: chunked`.

**Not changed.** `Content-Encoding: aws-chunked` with neither a streaming mode nor a decoded length is taken as a plain body, as the
content-encoding cases of ceph/s3-tests expect. Nothing in such a request shows that it is framed.

**Cost.** None.

**Test.** `TestChunkFramingIsNotStored`.
