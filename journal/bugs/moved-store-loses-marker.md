# A moved journal store lost its marker

**Found by** seed 4 of the simulation, soon after [the marker](rollback-timeout-serves-old-value.md) was added.

**Symptom.** Five journal disks were full for minutes, so their stores moved to data disks, and two other stores were corrupt. After a restart of all
processes, one shard had seven intact voters and never elected a leader.

**Cause.** A marker's name has the path of its store, so that a copy cannot use it. The node's own move therefore counted as a reboot, and left fewer than five proven voters.

**Fix.** The node links the marker to the new name before it copies the closed store, so a crash at any point leaves a marker for whichever directory opens next.
The old name goes with the old directory, before the store changes. Naming markers by store alone was rejected, since a restored copy on the same machine would then share one. No cost.

**Test.** `TestMovedStoresKeepTheirMarkers`.
