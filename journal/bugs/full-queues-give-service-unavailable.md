# A PUT that full queues refused got ServiceUnavailable

**Found by** a developer (a model), who read the writer for the cause of [failed PUTs at peak load](../measurements/planned-changes-at-scale.md).

**Symptom.** If disk or transport queues refused all 12 attempts of an append, the PUT got `ServiceUnavailable` instead of `SlowDown`.
That was shown with injected refusals, and not on real processes.

**Cause.** The lane reported every such failure as "too few disks are reachable". The reader already distinguished the two.

**Fix.** The lane reports overload if a full queue refused its last attempt. It shares that check with the reader and the health tracker, at no cost.

**Test.** `TestWriteThatFullQueuesRefuseReportsOverload`.
