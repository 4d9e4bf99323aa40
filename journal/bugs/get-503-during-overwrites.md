# A GET got 503 while versions with long layouts replaced each other

**Found by** an independent tester of the clients (a model).

**Symptom.** With 2 ms between zones and an overwrite every 2 ms, 6% of the GETs of the key got 503 from a healthy cluster.

**Cause.** A record and its layout rows took two calls, and an overwrite between them made the read start again.

**Fix.** After a lost race, the gateway asks the leader for the record and its rows in one call. An older leader ignores that and returns
the record alone, so it needs no protocol version.

**Cost.** None for a first attempt. A layout of over 1 MiB still takes several calls, and is retried for 3 s.

**Test.** `TestReadFinishesAlthoughLayoutRowsAreReplacedInEveryRoundTrip`.
