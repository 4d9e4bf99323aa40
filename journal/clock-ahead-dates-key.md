# One write through a clock far ahead dated the key in the future

**Found by** the developers (models), as a recorded limit of [version-times.md](version-times.md#limits).

**Symptom.** A PUT through a node whose clock was 1,000 hours ahead got that time, which every later version of the key inherits.

**Cause.** The gateway proposed its wall time unchecked. Once a client may have seen a time, lowering it would give a wrong 304, so only prevention is safe.

**Fix.** Heartbeats carry each node's wall time. The controller returns the earliest time that a majority of the storage nodes do not exceed, with equal weight for each zone.
A node that is over 15 minutes ahead of it dates objects by that time. The controller's own clock would not do, since it can be the wrong one.

**Cost.** Two heartbeat fields, and one more clock reading for each request. The check is off before a node's first heartbeat, and after a minute without a controller or a majority:
an older reading could be behind by a pause with a stopped clock. Times that are already stored stay.

**Test.** `TestWriteThroughAClockFarAheadGetsTheTimeOfTheMajority`.
