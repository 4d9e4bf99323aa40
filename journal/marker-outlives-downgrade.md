# Markers from before a downgrade vouched for a rolled-back zone

**Found** by an independent tester (a model), in a review of the [marker](rollback-timeout-serves-old-value.md). Eight nodes stopped together and ran the previous release.
After a later rollback and upgrade, the shard served without an acknowledged write.

**Cause.** Any disk that was at least as new as its marker matched it. Only boot IDs showed a later run, and markers that became outdated together knew none.

**Fix.** Every version starts a new log segment before its first promise. The marker records each segment's number before it is created, and a disk with a higher one discards the marker.

**Cost.** One rewrite of the marker for each segment.

**What remains.** A disk that is restored to exactly the marker's state shows nothing. If five such or stopped voters confirm each other, a write can be hidden
(`TestKnownIssueRollbackToTheStateOfOutdatedMarkersHidesAWrite`). An older version cannot invalidate a marker, so the operator must delete them at a downgrade.

**Test.** `TestMarkersThatBecameOutdatedTogetherAreNoProof`.
