# The seal of a destination made its evacuated source live again

**Found by** an independent tester (a model): `restored the missing row of a referenced extent` without a restore, in 2 of 4 runs that paused nodes for up to 4 s.

**Cause.** A paused node misses the deletion of an evacuated extent, so its orphan check reads the replica later. A pause also gets the open extents of a writer sealed, and a seal
lists all replicas but one as incomplete until repair has verified them. `MarkLostRelocations` needs two complete replicas, so in that interval it took each move into such an extent for lost.

**No data was at risk.** The records referenced the destination, which had its write replicas. The restored extent, sometimes on one disk, was a surplus copy.

**Reproduction.** Three runs with added logging showed nothing. A build that leaves one replica of each deleted extent and checks it every 0.7 s gave three warnings in four runs.
All 61 frames that counted as lost had a destination that a seal had stopped, with four incomplete replicas. No record referenced an extent without a row.

**Fix.** If one complete replica has the frame and an incomplete one is long enough, the check returns `ErrUnavailable`, as for [a timeout](timeout-restores-hedged-duplicate.md).
The frame is neither deleted nor restored, and the caller tries again.

**Rejected.** An incomplete replica cannot confirm a move, because its bytes may be damaged. Without a complete replica the move still counts as lost, because a unit can be damaged in every copy.

**Unchanged.** If the destination is itself reclaimed between the lookup of the record and that of its row, which takes a delay of over 10 s, the move counts as lost. That also only keeps a surplus copy, and was not observed.

**Cost.** An evacuation or a seal that meets such a frame waits until repair has verified a second replica. A scrub counts the file as failed meanwhile. No format changes.

**Test.** `TestMovedFrameIsUndecidedWhileItsDestinationAwaitsVerification` failed before.
With the fix, the same build gave no warning in four runs, two of which had undecided frames.
