# Over TLS, an abandoned DELETE with an empty chunked body was committed

**Found by** an independent tester (a model), in [the fix for TLS](abandoned-write-over-tls.md). No SDK was shown to send such a request.

**Symptom.** A paused node resumed, and committed a DELETE or CopyObject over a newer write, although its client had sent `close_notify` (9 of 9 requests).

**Cause.** The node looks for that alert only after the request's body, and these operations never read one.

**Fix.** A DELETE, a copy and CreateMultipartUpload read and discard their body first.

**Cost.** Such a request is refused if its body is incomplete or has over 64 KiB. A request without a body is unaffected.

**Test.** `TestWriteWithAnUnusedBodyWaitsForItsEnd`. The tester's script passes.
