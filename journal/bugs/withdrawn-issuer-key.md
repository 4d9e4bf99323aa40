# A burst of calls was verified with a key that the issuer had withdrawn

**Found by** a tester (a model).

**Symptom.** Of 400 concurrent calls of AssumeRoleWithWebIdentity, 66 to 144 got a session from keys that were over five minutes old. Separately, the new key of an issuer without key IDs was refused for five minutes.

**Cause.** A call beyond the 256 that may wait for a fetch used the bound for an outage, although no fetch had failed. A fetch was triggered by an unknown ID, not by a failed verification.

**Fix.** Old keys count only within 9 s after a failed fetch, which is when the next one has ended. A token that no cached key has signed triggers a fetch.

**Cost.** The excess calls of such a burst get `IDPCommunicationError`.

**Tests.** `TestBurstUsesOldKeysOnlyWhileTheIssuerIsDown`, `TestKeyThatIsReplacedWithoutANewIDIsFetched`.
