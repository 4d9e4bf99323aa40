# A conditional write was applied twice

**Found by** a tester (a model).

**Symptom.** Two ways, both on nine processes. A first attempt that a slow gateway had delayed by 600 ms arrived after its retry had succeeded, and created a released lock again
or deleted a newer object. And after 16,400 other conditional writes in the shard, about 3 s at the main job's rate, a retry got 412 for its own write, or was applied again.

**Cause.** The shard looked a request ID up only for a retry, kept only successes, and evicted them by count. By the same rules, a retry could get 412 or 404 and the delayed first attempt then succeed.

**Fix.** The first attempt to reach the journal decides the call, and its outcome is a row beside the key for 20 minutes: [call-results.md](../decisions/call-results.md).

**Cost.** See the decision.

**Test.** `TestCallsMatchAModelInAnyOrderOfAttempts`, `TestAttemptsOfACallHaveOneEffectAndOneResultInAnyOrder`, `TestCallResultOutlastsAnyNumberOfOtherCallsWithoutLocalState`.
