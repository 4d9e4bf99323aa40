# The epoch never advanced while every controller was under ten minutes old

**Found by** the developers (models), as a recorded limit in [reclamation-faults](../reviews/reclamation-faults.md).

**Symptom.** With restarts more frequent than the epoch interval, the epoch stayed at 1, so fences were never dropped.

**Cause.** Each process timed the epoch from when it first saw it. A wall-clock time in the map had been rejected, because a wrong clock could end an epoch early.

**Fix.** A controller that is younger than one interval stores the age that it has measured in the map, after each tenth of the interval. A new process counts on from there. The sum is still
of monotonic times, and never above the real age.

**Limit.** Controllers that all run for under a minute add nothing.

**Cost.** Up to ten more versions of the map in a controller process's first ten minutes. Older builds drop the field.

**Test.** `TestEpochAdvancesWhileAllNodesKeepRestarting`.
