# A slow upload over TLS timed out above the documented rate

**Found by** an independent tester (a model).

**Symptom.** An upload of 24 KiB at 400 B/s got `RequestTimeout` over HTTPS, and succeeded over HTTP. The documented minimum is 4 KiB in 30 s, or 137 B/s.

**Cause.** Progress was counted above TLS, which returns nothing until a record of up to 16 KiB is complete. The real minimum was 546 B/s.

**Fix.** The bytes beneath TLS are counted too. A read that times out continues if 4 KiB have arrived. A longer timeout for TLS was not chosen:
a client that sends nothing would hold its buffers four times as long.

**Cost.** A client that stops within a record, after 4 KiB of it, is disconnected after up to 60 s, where it was 30 s.

**Test.** `TestReadOfLargeTLSRecordsTimesOutOnlyWithoutProgress`: 150 B/s failed before, and 100 B/s still fails. The tester's script passes.
