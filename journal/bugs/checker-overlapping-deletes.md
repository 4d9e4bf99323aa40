# `tyto bench` missed a deleted object that returned, where DELETEs overlapped

**Found by** the checker's author (a model), who recorded the gap in [checking-answers.md](../decisions/checking-answers.md).

**Symptom.** With two DELETEs of a key in flight or failed, a 404 followed by the old object was not reported.

**Cause.** The checker learned nothing from an absence that more than one DELETE could explain.

**Fix.** Such an absence supersedes every object that was visible before the request, whichever DELETE caused it. `TestLinearizableExecutionIsNeverReported`
found no false report in 200,000 interleavings.

**Not fixed.** The checker does not count absences, so it accepts two pending DELETEs as the cause of three. That needs a matching of DELETEs to absences
over the key's history, which the online check does not keep. `internal/history` covers it in the fault tests.

**Tests.** `TestObjectMustNotReturnAfterOverlappingDeletes`, and `TestKnownIssueCheckerMissesARepeatedDeleteAmongOverlappingOnes` for the rest.
