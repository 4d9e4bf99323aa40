# A refused recovery named no store to set aside

**Found by** an independent tester (a model), from reading the code.

**Symptom.** For a node with two diverged journal stores, `tyto recover --accept-data-loss` said `set aside its other stores []`.

**Cause.** `handleCheckStores` listed only the stores that had not diverged. The refusal itself is right, since only the operator can choose the history.

**Fix.** With several diverged stores, the message lists them and says to keep one. No cost.

**Test.** `TestStoreCheckNamesBothDivergedStoresOfANode`, which sets the two entries instead of causing two rollbacks.
