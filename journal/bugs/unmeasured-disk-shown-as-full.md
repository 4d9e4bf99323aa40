# A disk that was not yet measured showed "0 B free"

**Found by** an independent tester (a model).

**Symptom.** `tyto status` printed "0 B free" for a disk whose first `statfs` call had not returned.

**Cause.** Since [that call has a timeout](stalled-journal-disk-stops-heartbeats.md), such a disk is reported with sizes of 0. The command and the console printed them as a measurement.

**Fix.** Both print "not yet measured" if `total_bytes` is 0.

**Cost.** None.

**Test.** `TestStatusDistinguishesAnUnmeasuredDiskFromOneWithoutFreeBytes`. The console's text has no test.
