# One write through a clock far ahead dated the key in the future

**Found by** the developers (models), as a recorded limit of [version-times.md](../decisions/version-times.md#limits).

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

## No peer knows the time

After a restart of all nodes, or a minute without a controller, no peer had a time to relay, and the node served unchecked. Refusing writes until it is known had been
rejected: a rebuilt cluster, or one with older nodes, may never have a majority that reports.

**Fix.** The controller's response renews a node's key lease only if the node then knows the majority's time. That time is now the median of the nodes that report,
and a majority of the root shard's voters suffices, which a controller always has. Peers that confirm the keys in its place send their own wall clocks, and the node computes the time from those.
So a node that serves has checked its clock. The wait is off until every node has protocol version 3.

**Failed attempt.** Taking the first majority that reports. If it includes a wrong clock, the earliest time that it does not exceed is that clock's; an existing test showed it.
So the first reports count only if a majority agrees within 15 minutes. Otherwise the controller waits 1.2 s for the others, and a node that asks its peers 2 s.

**Cost.** After a restart of all nodes, the first ones to report can serve one heartbeat (400 ms) later, or by those waits if the clocks disagree.

**Tests.** `TestClockFarAheadDatesNoKeyAfterARestartOfAllNodes`, `TestClockFarAheadIsCappedWithoutAController`.
