# After a restore, one lost object kept the moved objects of its extent unreadable

**Found by** an independent tester (a model), with twelve processes restored from snapshots of three ages.

**Symptom.** Objects that were intact in every snapshot gave errors and counted as lost, until a later, lost object of the same extent was deleted.

**Cause.** The reference scan found a segment beyond the length of the extent, so `mayGrow` was true. That must prevent the deletion, but it also prevented the measurement and the
evacuation that copy [the source of a lost move](mostly-live-source-of-lost-move.md) again. A replica that the seal had not reached, and that could still return, had the same effect.

**Fix.** Such an extent is measured once it has had a reference scan, and again if it grows. If the measurement finds a lost move, the extent is evacuated and not deleted.
The scan has fenced it in every shard, so the evacuation fails no write. A measurement reads incomplete replicas if there are no others.

**Rejected.** Evacuating these extents without a measurement would copy every extent that was sealed while a zone is down.

**Cost.** These extents join the measurements. One with a lost move takes its space twice until it can be deleted. No format changes.

**Test.** `TestExtentThatMayGrowIsEvacuatedOnlyForALostMoveAndIsKept` failed before.
With the tester's script, all twelve moved objects were readable within 43 s of the restore in 2 of 2 runs, and the lost objects were still reported.
