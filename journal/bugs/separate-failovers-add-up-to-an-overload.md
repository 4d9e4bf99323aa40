# Separate failovers added up to an overload

**Found by** a tester (a model), on real processes, while checking [an earlier fix](failover-refuses-a-burst.md).

**Symptom.** A quiet gateway got 1,000 GETs during each pause of the shard's leader, 3 s apart. About 600 of the sixth burst got `SlowDown`, in 4 of 4 series, although every other answer took under 1.2 s.

**Cause.** A window counts slow intervals in a row, and compared the load only when an interval ended. An idle gateway has no samples, so each interval ended in the next burst, at its full load.

**Fix.** Any served request restarts the count once the load is under a tenth of that in the first slow interval. One series of eight pauses then had no `SlowDown`. The overload on 120 machines preceded this change.

**Test.** `TestStallsAddUpToAnOverloadOnlyIfTheirBacklogStays`.
