# A dead extent with a lost header repeated the scan of all records

**Found by** an independent tester (a model). No release has the regression.

**Symptom.** A frame header was damaged on every replica, and its object was deleted. After 120 s and four reference scans the extent remained, and the status reported lost data.

**Cause.** Since [readable frames are checked again](divergence-procedure-keeps-wrong-history.md), a scan that finds no reference ends an evacuation only once every replica is marked incomplete.
Until a scrub had done that, each evacuation met the same header and asked for another scan.

**Fix.** After it has checked the readable frames, the evacuation accepts that scan for the others.

**Cost.** None.

**Test.** `TestDeadExtentWithALostHeaderIsReclaimedBeforeAScrubHasFoundTheDamage`. In one run of the tester's script, the extent was reclaimed after 41 s and one scan.
