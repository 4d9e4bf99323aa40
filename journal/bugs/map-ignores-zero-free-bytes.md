# The cluster map kept the old free space of a disk that had none

**Found by** a developer (a model), by reading.

**Symptom.** In a unit test, a report of 0 available bytes left the earlier figure in the map, and counted as a change again at each check.

**Cause.** In the map, 0 means unknown, so the update dropped it.

**Fix.** The map lists 1 byte for such a disk. The status still shows the report.

**Cost.** None.

**Test.** `TestMapFollowsADiskWithNoAvailableBytes`.
