# After a restore, the status reported a loss for the whole snapshot window

**Found by** two testers (models), independently.

**Symptom.** The journals of a backup were newer than its data disks, with a merge and its encoding in between. Every object became readable, but the status said "Data is lost"
for about 40 minutes, `tyto scrub` exited with 1, and `tyto lost` listed nothing.

**Cause.** The merge's destination had a row and no file. Compaction moved its records away, but only the deletion of the row ends the report, and the row had the retention of its encoding.
An extent without an intact replica was only spared a new retention, and only if it was recent.

**Fix.** Compaction retains no extent without an intact copy, whenever and why ever the retention was set. That includes one whose disks have all failed, and a damaged encoded extent whose intact objects were moved.

**Cost.** A backup whose snapshots straddle the compaction of a damaged extent can lose the objects that it moved. That was already so for recent extents.

**Test.** `TestDeadExtentWithoutAnIntactCopyIsNotRetained`.
