# A header that a presigned URL repeats in its query counted twice, or was refused

**Found by** an independent tester of the clients (a model).

**Symptom.** With URLs of the AWS SDK for JavaScript v2, the metadata value `100` was stored as `100,100`, and `Content-Type`, `Content-MD5`
or `Cache-Control` in the query got 501.

**Cause.** Each `x-amz-*` parameter was appended to the headers, also if a header had that name. The other three were unknown parameters.

**Fix.** All of them become headers. A parameter replaces an unsigned header of its name, and must equal a signed one.

**Not changed.** The SDK for JavaScript v3 by default presigns the CRC32 of an empty body. A signed checksum is verified, so any other body
gets `BadDigest`; docs/clients.md has the setting that omits it.

**Cost.** None.

**Test.** `TestPresignedParameterThatRepeatsHeaderCountsOnce`.
