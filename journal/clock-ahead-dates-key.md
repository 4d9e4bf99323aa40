# One write through a clock far ahead dated the key in the future

**Found by** the developers (models), as a recorded limit of [version-times.md](version-times.md#limits).

**Symptom.** A PUT through a node whose clock was 1,000 hours ahead got that time, which every later version of the key inherits.

**Cause.** The gateway proposed its wall time unchecked. Once a client may have seen a time, lowering it would give a wrong 304, so only prevention is safe.

**Fix.** Heartbeats carry each node's wall time. The controller returns the earliest time that a majority of the storage nodes do not exceed, with equal weight for each zone.
A node that is over 15 minutes ahead of it dates objects by that time. The controller's own clock would not do, since it can be the wrong one.

**Cost.** Two heartbeat fields, and one more clock reading for each request. The check is off after a minute without a controller or a majority:
an older reading could be behind by a pause with a stopped clock. Times that are already stored stay.

**Test.** `TestWriteThroughAClockFarAheadGetsTheTimeOfTheMajority`.

## A node that starts with such a clock

An independent tester (a model) got future dates after 24 of 24 restarts: a node serves once its peers confirm its access keys, which precedes its first heartbeat.
Their responses now carry the majority's time too (`TestNodeThatStartsWithAClockFarAheadGetsTheTimeOfTheMajority`). The real processes were not run again.

After a restart of all nodes, no peer knows that time yet (`TestKnownIssueClockFarAheadDatesAKeyBeforeTheMajorityHasReported`). Refusing writes until it is known was
rejected: a rebuilt cluster, or one with older nodes, may never have a majority that reports.
