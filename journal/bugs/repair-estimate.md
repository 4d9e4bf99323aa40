# A repair of 2 s was estimated at 52,786,892 s

**Found by** an earlier test of the operator's tools (run by a model).

**Symptom.** The estimate above.

**Cause.** The rate decayed without limit after the previous repair, and was reported down to 1 byte/s. It was also reported after the first small extent,
before any large copy had reported a step.

**Fix.** The meter is reset when a scan finds no work, and reports a rate only after 2 s of progress and until 10 s pass without any.

**Cost.** A short repair has no estimate.

**Tests.** `TestRateOfAnEarlierRepairIsNotReportedForTheNext`, `TestRateIsReportedOnlyDuringSustainedProgress`.
