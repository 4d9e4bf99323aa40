# CI ran tests with timeouts of 200 ms at idle priority

**Found by** a review of the design (a model), by reading. No run of CI is known to have failed for it.

**Symptom.** The tests of 37 packages, all but the large ones that run clusters in virtual time, were stopped with `SIGSTOP` for 600 ms at random intervals of up to 150 ms.
Two failed, both in `internal/httpserver`: `TestSlowReaderIsServedWhileItsWindowIsClosed` and `TestClientsWithoutProgressTimeOut`.
The server had correctly closed a connection whose client made no progress.

`TestClientsMergeResultsAndCheckEachOther` of `internal/workload` passed those stops, but failed in 1 of 5 runs under the race detector
at idle priority on a saturated machine: no client read another's write within its step of 2 s.

**Cause.** They use real sockets, so they cannot use virtual time. CI counted only tests that start servers as real-time jobs.
The others run under `SCHED_IDLE`, and get almost no time on a core that a server uses.

**Fix.** The jobs of both packages are real-time jobs. Their timeouts and assertions are unchanged.

**Cost.** The two packages share the slots for real-time jobs with the tests of servers.
