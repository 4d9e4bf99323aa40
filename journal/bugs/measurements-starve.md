# An extent with a misleading sample could wait for its measurement for ever

**Found by** a developer (a model), from a lead about [the measurements](sample-underestimates-dead-bytes.md). It showed in unit tests.

| Cause | Fix |
|---|---|
| An extent that was never measured went first. Above 1 MiB/s of new extents, none was measured a second time | New extents join the end of the round |
| Prioritized measurements always preceded routine ones | They alternate while both are due |
| A failed measurement counted as done, so the extent lost its priority | It regains it after 30 s, and then at doubling intervals |
| A failed estimate or table scan forgot the extent's entry, which would now also lose its position | The entry stays |

The manual of `b42705b` promised one pass for an extent that qualifies by its sample, and that release never freed any other. That bound is unchanged, and the others now have one round.

**Left.** A new leader starts another round, in random order. A round takes 11 days for each TB of a leader.

**Cost.** A prioritized measurement can wait for one routine measurement. Each entry is 32 bytes larger.

**Tests.** `TestNewExtentsDoNotPostponeTheNextMeasurementOfAnOldOne`, `TestRoutineMeasurementsAlternateWithPrioritizedOnes`, `TestExtentKeepsItsPriorityAfterAFailedMeasurement`.
