# Checksums of SSE-C plaintext were returned without the key

**Found by** a tester (a model), from the API reference.

**Symptom.** The restore of a version, ListParts and a completion returned checksums, with which a caller could test guesses of the plaintext. A wrong key in a read got 400, where a recording of S3 has 403.

**Cause.** These requests read no bytes, so they needed no key. A completion also verified the checksums that it declared, which tests a guess even if the response has none.

**Fix.** Without the key, the responses omit checksums, and a completion that declares one gets 400. Ignoring the declared checksum instead would have skipped a check that the client relies on. A wrong key in a read gets 403.

**Cost.** A client that sends checksums in the completion of an SSE-C upload must send the key too.

**Tests.** `TestChecksumUnderACustomerKeyNeedsThatKey`.
