# Objects that only the excluded side had moved gave 500 after the rejoin

**Found** by [an independent tester](../reviews/forced-recovery-on-real-processes.md#objects-that-only-the-excluded-side-has-moved) (a model). The excluded side had compacted,
so the winner's records referenced deleted extents. In one run 19 of 58 unchanged objects still failed when it ended, 43 s after the rejoin.
The questions were whether they always return, and whether their moved copies can be deleted.

**Result.** It is usually a delay, and no run deleted a moved copy. But during a deletion hold the repair could stall, which is fixed.

**Mechanism.** It is the repair of a lost move, with source and destination exchanged. The record identifies a frame by its write ID, which a move preserves, so the number of moves does not matter.

1. The orphan check, every 30 s, finds the destination without a row. (If it was a standby extent that the winner knows, it has a row, and this step is not needed.) The record references the same write in an extent that lacks two complete replicas, so the frame is live and the row is restored.
2. Repair seals the extent. It has no sample, so it qualifies for compaction.
3. During a deletion hold, compaction skips it until a measurement has found the lost move. The unreadable source makes the leaders search for one.
4. The evacuation copies the frame and moves the record.

The copy is protected by the liveness check of step 1, not by the hold or by the diverged stores.

**The stall.** The first runs all recovered, and the wrong guess was that there is no fault. Then the new test failed in 1 of 24 repetitions. With debug logs,
2 of 8 runs were still unreadable after 7 minutes. The destination had its five copies and a sealed row, and no measurement or evacuation had failed.

**Cause.** Measurements of the search alternate with routine ones, which cover only extents below the threshold. After one of the search, `measureContinuously` waited for a routine one
if that was due. With no extent below the threshold it examined an empty entry, which is always due, and so never measured again. Without a hold that did not show,
because an extent above the threshold is evacuated without a measurement.

**Fix.** The search continues if there is no routine candidate. `TestSearchMeasuresEveryExtentWithoutRoutineMeasurements` fails without that. The case that had stalled then passed in 75 of 75 runs.

**Times** before the fix, in virtual seconds from the start of the eight excluded nodes, without a scrub. The tester's workload of 400 objects, of which 58 stay, was polled every 10 s:

| Run | Unreadable objects | All readable at |
|---|---|---|
| The hold stays | 19 until 60 s, 6 at 70 s | 80 s |
| The same | 19 until 55 s, 7 at 65 s | 75 s |
| The diverged stores are set aside right after the rejoin | 58 at 15 s, 19 at 25 s | 35 s |

All stayed readable until the runs ended at 190 s. A single object took at most 63 s in eight runs: one or two moves, a source that was open or closed in the winner's table, and the stores kept or set aside.

**Test.** `TestObjectThatOnlyTheExcludedSideHasMovedBecomesReadable` covers one move during the hold. It also covers two moves with the hold released before the return and the stores set aside
at the rejoin, and then reads the object after the old destination has been deleted. Both cases fail if `MarkLostRelocations` marks no frame. The first fails if the hold also stops the repair of a lost move.

**Not tested.** Multipart objects, a lost disk meanwhile, and many extents. By the code, a restored extent joins the end of the search of step 3, so during a hold it can wait for a measurement of every other extent of its leader.
An extent without a sample could be measured first. Ending the hold avoids that wait.
