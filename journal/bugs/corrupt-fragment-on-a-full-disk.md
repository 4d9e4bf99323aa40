# In a full cluster, a corrupt fragment was never repaired

**Found by** a tester (a model).

**Symptom.** With every disk at its reserve, a fragment with one flipped bit stayed corrupt through two scrubs. A replica was repaired by the first.

**Cause.** A fragment was rebuilt only as a second file, for which a full disk has no room.

**Fix.** If that rebuild is refused for space, and the file has its full length, the node overwrites the sectors that fail verification and then
verifies the whole file. Letting the rebuild use the reserve was rejected: it would compete with compaction, and fail on a disk without a free byte.

**Cost.** Each damaged sector takes its own decode, so this is slow for a file that is damaged throughout. An absent or short file still waits for room.

**Test.** `TestDamagedSectorsAreOverwrittenOnAFullDisk`.
