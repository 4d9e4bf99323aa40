# A raised generation made a voter delete the writes that a rollback had lost

**Found by** an independent tester (a model), on real processes, in 5 of 5 runs. It was a regression of [the correction of a restored map](restored-map-keeps-lost-voters.md).

**Symptom.** A node joined after a backup and became a voter. The nine other journal disks were rolled back while it was down, and it returned without being erased.
It deleted its replicas and the bytes of 18 acknowledged PUTs, and the status was healthy.

**Cause.** All nine restored voters answered, so the shard had no term gap. Only its higher generation kept the node from taking the leader's membership for its own removal.
The leader raised its generation above the map's as soon as a majority of the listed voters followed it.

**Fix.** The leader raises it only if every listed member follows it, has another store, or has left the map. A node that registers no store may still have the listed one.

**Cost.** While such a node is neither erased nor removed, the status stays unhealthy, as it did before the correction.

**Fixed later**, and older than the regression. A snapshot could still replace such a replica if the node becomes a member again (`TestVoterThatJoinedAfterTheBackupKeepsItsReplica`).
The histories differ only in the terms of some entries, and a leader that no longer has those in its log sees no conflict. A term gap after every restart of all voters would show it.
That was [built later](../decisions/rollback-term-gaps.md). At first it was not, because it changes every ordinary recovery, while a rollback of all nine voters is beyond the guarantees and the restore procedure erases such a node.

**Tests.** `TestLeaderRaisesItsGenerationOnlyAboveLostMembers`. Two of its cases had demanded the raise although a listed voter's store was still registered; they now demand it for replaced stores, and forbid it for registered ones.
Both scripts of the tester pass with the fix, as does that of the original bug (one run each).
