# A sixth of the extents that were 66% dead were never freed

**Found by** an independent tester of the core (a model).

**Symptom.** 8 of 41 such extents remained, with no failure.

**Cause.** The [sample](../decisions/garbage-estimation.md) has a standard error of 7 to 10 points and never changes, so every pass repeated its underestimate.

**Fix.** The leader measures an extent by looking up all its frames, and acts on the greater of the estimate and the last measurement. It measures first where the sample
shows 40% of the deletions that the extent still needs. It measures all other extents in turn at 1 MiB/s, so no sample hides garbage for good.

**Rejected.** A threshold three standard errors lower would copy two bytes for each one freed. A larger sample only narrows the gap, and does not help existing extents.

**Cost.** An extent that dies slowly is read about six more times, by calculation, at background priority. An idle leader reads up to 1 MiB/s and looks up to 256 keys a second more.
It keeps about 100 bytes for each extent, and a new leader measures again. In a large cluster, deletions that the sample misses entirely can wait months for their turn.

**Tests.** `TestExtentWithAnUnrepresentativeSampleIsReclaimedAtTheThreshold`, `TestExtentIsMeasuredFirstWhenItsSampleApproachesTheThreshold`.
