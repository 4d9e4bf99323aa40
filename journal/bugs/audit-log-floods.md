# Anonymous requests filled the audit log, and a sweep displaced its lines

**Found by** a tester (a model), in a review.

**Symptom.** Requests without credentials grew the file without a bound. A large lifecycle sweep overflowed the queue that clients' changes share. A request that was refused before its routing had no line.

**Cause.** Refusals were limited only by the queue, and the sweep wrote like a request, which cannot wait.

**Fix.** Lines without credentials have an allowance of 64 MiB a day. A sweep waits for room. Early 400s and all 501s get a line. A cap with rotation was rejected, because a flood would then delete the record of changes,
and a fixed cap on anonymous lines because it would hide every later guess of a secret.

**Cost.** A blocked audit file pauses that node's sweeps.

**Tests.** `TestRequestsWithoutCredentialsAddABoundedSizeEachDay`, `TestSweepWaitsForASlowOutputAndLeavesRoomForRequests`, `TestAuditLogHasRequestsThatAreRefusedBeforeTheirOperation`.
