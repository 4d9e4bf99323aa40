# Markers from before a downgrade vouched for a rolled-back zone

**Found** by an independent tester (a model), in a review of the [marker](rollback-timeout-serves-old-value.md). Eight nodes stopped together and ran the previous release.
After a later rollback and upgrade, the shard served without an acknowledged write.

**Cause.** Any disk that was at least as new as its marker matched it. Only boot IDs showed a later run, and markers that became outdated together knew none.

**Fix.** Every version starts a new log segment before its first promise. The marker records each segment's number before it is created, and a disk with a higher one discards the marker.

**Cost.** One rewrite of the marker for each segment.

**Test.** `TestMarkersThatBecameOutdatedTogetherAreNoProof`.

## A restore to exactly the marker's state

**Symptom.** Such a disk has no later segment. Eight upgraded nodes stopped, zones a and b ran `b42705b` and took a write, and zone a was restored to the stop.
Zones a and c then confirmed each other's markers and served the old value. This was first listed as a known issue, and also occurred with real processes.

**Cause.** The older release outwaits a whole zone, so zone c never learned of the later boots. The disks and memory of zones a and c are then
the same as if nothing had run, so no check can separate the two cases: both must wait.

**Fix.** Each mark records whether the upgrade was complete, so that every node refused the older release, while its replica was restored.
A replica with an earlier mark confirms no other. It can still be confirmed by four restored voters, which know any later boot.
The end of an upgrade renews the marks of restored replicas only.

| option | verdict |
|---|---|
| Keep no marker during an upgrade | Also gives up the detection of rollbacks, and a single restart among five voters. |
| Check the protocol version at the start | The upgrade can complete after the marker became outdated. |
| Record the inode and change time of the store's directory | A snapshot of the block device restores both. |

**Cost.** During an upgrade with a zone down, three or more processes that restart together wait for that zone or for an operator.

**Limit.** This build can also run without its marker, but it outwaits only one voter. By reading, hiding a write then takes four restored disks, which is more than a zone has.

**Tests.** `marker_upgrade_test.go`, and the mutant `marker-ignores-downgrade`. The real processes now give errors until zone b returns, and then the new value.
