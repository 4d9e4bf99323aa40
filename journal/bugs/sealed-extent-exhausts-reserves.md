# A crashed writer's extent exhausted the reserves of small, full disks

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** After a sealed extent with more live bytes than the reserves hold, a full cluster freed no other extent.

**Cause.** A sealed extent has no sample, so its evacuation started whatever the space. The copies that it had made were live, and kept the reserves.
A sample that overestimates the garbage could do the same.

**Fix.** An extent that is longer than the capacity is [measured](sample-underestimates-dead-bytes.md), and starts only if its live bytes fit.

**Cost.** A sealed extent that does not fit is read in every pass. The map's free space can still be 30 s old.

**Test.** `TestSealedExtentThatDoesNotFitLeavesTheReservesToOthers`.
