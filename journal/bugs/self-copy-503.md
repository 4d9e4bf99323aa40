# A metadata self-copy got 503 while its key was overwritten

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** Beside 400 PUTs a second of one key, a fifth of its self-copies got `ServiceUnavailable` from a healthy cluster.

**Cause.** The request gave up after eight lost races, which can take 24 ms, and reported unreachable replicas. Completions, and
reads of a part list outside the record, had the same limit.

**Fix.** They retry until 1.5 s before their deadline. A write then gets `409 ConditionalRequestConflict`, and a read `SlowDown`.

**Cost.** A key that is overwritten several times in every round trip can still starve a self-copy, which then takes 3 s to fail.

**Test.** `TestLostRacesAreRetriedUntilShortlyBeforeTheDeadline`.
