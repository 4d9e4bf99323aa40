# The status advised replacing the disks that had the only copies

**Found by** a tester (a model), in a browser.

**Symptom.** All five disks of an object had failed. Under "Data is lost", the console and `tyto status` said "5 disks need replacing: stop it, mount an empty disk at the same path",
and "Wait for repair". A restart with the same disks ended the loss, so following the advice would have made it final. The manual's procedure had no condition either.

**Cause.** Each finding had one fixed action, written for the case in which it is the only finding.

**Fix.** A last step of the status rewrites the advice for failed disks, absent nodes and absent zones. It allows a replacement only if the other disks are *known* to have all data:
no loss, no unreachable bytes, no shard without a leader, no divergence, no deletion hold, no unsealed extent and no pending check.
Testing only for "Data is lost" would have left the wrong advice in the seconds before repair has counted the copies, which is when an operator first looks.
The ordinary advice now also says to keep the failed disk until the status is healthy, because another disk can fail after the status was read.

A second tester found the same kind in `tyto decommission`. Its refusal offered two steps: bring this node back, or "delete the objects that cannot be read". With a zone down as well,
those objects needed only that zone. The refusal now starts with the other nodes and disks, and advises deleting only what `tyto lost` lists.

**Cost.** For a few seconds after an ordinary failure, the title is "1 disk has failed", and only then "1 disk needs replacing".

**Tests.** `TestReplacementIsAdvisedOnlyIfTheOtherDisksHaveAllData`, `TestDecommissionRefusesADownNodeWithTheOnlyCopy`, and `TestFailedDisksWithTheOnlyCopiesAreNotToBeReplaced` in Chromium.
