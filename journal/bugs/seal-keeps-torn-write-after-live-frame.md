# A seal kept a torn write, and the status reported lost data for good

**Found by** `TestOneIntactReplicaOfALargeExtentSurvivesRandomFaults`, seed 18, after an unrelated change had shifted its random sequence by one draw.

**Symptom.** A gateway crashed with a torn last batch. The longest replica also had a damaged block in an earlier, referenced batch, and the only intact replica was away.
After that one returned, every object was readable, but the extent stayed unrecoverable, and all of its ten replicas incomplete.

**Cause.** Verification stopped at the damaged block. The seal found a referenced frame after that point, and so kept *everything* to the end of the file, the torn batch included.
No replica can ever supply the rest of a write that was never completed.

**Fix.** The check of the references now says where the last live frame ends. The seal skips damage only up to there, verifies on, and checks the references again at the next stop.
If that makes no progress it keeps everything, as before. So nothing is cut off that the same check has not found unreferenced.

**Wrong guess.** The failure first appeared with [a design of the fifth copy](../decisions/fifth-copy.md) that weakened the seal's evidence, and was blamed on that. It stayed when the design was dropped.

**Test.** `TestTornWriteAfterADamagedLiveFrameIsCutOff`, which fails with the failpoint `keep-torn-write-after-live-frame`. The random test passed 150 seeds.
