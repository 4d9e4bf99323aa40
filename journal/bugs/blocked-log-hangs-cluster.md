# A blocked log hung the cluster

**Found by** an independent review against operating-system and library behaviour (a model).

**Symptom.** With a full pipe as standard error on every node, one election left all requests unanswered.

**Cause.** Each log call was a blocking write, and a new leader logs under the mutex of its journal store. Every winner of the election hung in turn.

**Fix.** Moving log calls out of locks was rejected: any call can block, also in the heartbeat loop and before a response. The sink is now a queue of
4 MiB that one goroutine writes out. The final error message and package `log` use it too, and the exit waits 1 s for it.

**Cost.** Lines beyond the queue are lost, and counted in `tyto_log_dropped_lines_total`. A crash can lose the lines of its last moment.

**Tests.** `TestServerOutlastsTheReaderOfItsLog/blocked`, in which the server ignored SIGTERM for 60 s, and `TestLogQueueKeepsTheOldestLinesWhileItsOutputIsBlocked`.
