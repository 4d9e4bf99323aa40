# With a zone down, the reboot of two machines stops the cluster

**Found by** a tester (a model), on real processes, in 2 of 2 runs. The manual already stated it as a limit.

**Symptom.** With zone c down, two other nodes restarted without their markers, on intact disks. Six of nine voters ran, and all 972 requests in 120 s got 503. With the markers, they served after 3 s.

**Cause.** Without its marker, a replica needs five restored voters, or answers from all but one voter (`computeFloor`). Four are restored and three are absent,
so the two neither vote nor acknowledge until the zone returns or an operator runs `tyto recover`.

**Status.** Open. A timeout would be no proof, because the two disks may have been rolled back. One idea needs no clock, and has not been checked: once a zone has been silent for a while,
the log records that commits and elections need five of the other six voters. Any four of those then hold every committed write. It should be tried in `spec/recovery.pml` first.
A marker on a second disk is the other option.

**Test.** `TestKnownIssueZoneDownAndTwoRebootsStopAShard`, which also checks that the write survives.
