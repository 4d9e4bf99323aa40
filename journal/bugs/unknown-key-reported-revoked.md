# `key revoke` said that it had stored the revocation of an unknown key

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** While revocations could not be confirmed, `key revoke` with a key's name in place of its ID failed with "the revocation is stored". The key still worked.

**Cause.** The controller waits for the confirmation after a refusal too, since the request may repeat an earlier one. The error of that wait replaced the refusal.

**Fix.** The client knows whether the key existed before its request, and reports that it does not exist.

**Cost.** None.

**Test.** `TestKeyChangesWithoutAMajorityOfTheStorageNodes`.
