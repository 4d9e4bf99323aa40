# Retries got 503 on a healthy cluster, or an incomplete result

**Found by** testers (models), on processes and by reading the code.

**Symptom.** Each retry of a repeated conditional completion got 503. So did the retries of a conditional DeleteObjects of 1,000 keys with versioning, at 2 ms between zones.
The retry of a copy lacked `x-amz-copy-source-version-id` and `x-amz-expiration`, even if it was the attempt that took effect. By the code, a retry that met a full cluster got 507 for a write that had succeeded.

**Cause.** A successful commit did not say whether it had had an effect, so every retry ended with a read of the stored result, and returned only that. DeleteObjects made those reads one after another.
A repeated completion stored nothing, and a result had neither the source's version nor the tags that select a lifecycle rule. The ID of a PUT covers its MD5, which a refused upload never computed.

**Fix.** The shard says when another attempt has decided the call ([call-results.md](../decisions/call-results.md)), and only then is the result read, for up to 100 keys at once. A repeated completion commits its result.
A result has the source's version and the tags. A retry that is refused for space reads and hashes the rest of its body, and looks its result up.

**Cost.** A streamed retry of a conditional PUT computes its MD5 twice. A repeated conditional completion takes one commit.

**Test.** `TestRepeatedCompletionKeepsItsResultAfterAnOverwrite`, `TestRetriedBatchOfDeletionsReportsItsMarkersBeforeItsDeadline`, `TestStoredResultPrecedesARefusalForSpace`,
`TestAttemptsOfACallHaveOneEffectAndOneResultInAnyOrder`.
