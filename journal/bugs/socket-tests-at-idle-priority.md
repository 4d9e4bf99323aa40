# CI ran tests with timeouts of 200 ms at idle priority

**Found by** a review of the design (a model), by reading. No run of CI is known to have failed for it.

**Symptom.** The tests of 37 packages, all but the large ones that run clusters in virtual time, were stopped with `SIGSTOP` for 600 ms at random intervals of up to 150 ms.
Two failed, both in `internal/httpserver`: `TestSlowReaderIsServedWhileItsWindowIsClosed` and `TestClientsWithoutProgressTimeOut`.
The server had correctly closed a connection whose client made no progress.

**Cause.** They need the kernel's TCP windows, so they cannot use virtual time. CI counted only tests that start servers as real-time jobs.
The others run under `SCHED_IDLE`, and get almost no time on a core that a server uses.

**Fix.** The package's jobs are real-time jobs. Its timeouts and assertions are unchanged.

**Cost.** The package takes one of the slots for real-time jobs for about 16 s, and as long again under the race detector.
