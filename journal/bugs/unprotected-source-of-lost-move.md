# The source of a lost move was still deleted in three cases

**Found** by a developer (a model), in the code of [the first fix](restore-with-a-newer-node-deletes-objects.md). None was shown on real processes.

## No complete, reachable replica: fixed

**Cause.** If a reference scan had found no segment in such an extent, compaction deleted it unread. That scan compares locations only, so it misses a frame whose record has moved.

**Fix.** The extent is evacuated if any replica is reachable. If some are not, only the row is deleted, even if they return meanwhile.
Each node's orphan check then reads its file, and restores the row if it has the source of a lost move.

**Cost.** One more read of such an extent. Its files can stay until the next orphan check, or until another reference scan if a header is damaged.

**Tests.** `TestSourceOfALostMoveIsEvacuatedWithoutACompleteReplica`, `TestReplicasThatAnEvacuationCouldNotReadAreLeftToTheOrphanCheck`.

## A header or key that is damaged on every replica: open

Nothing then names the record that could need the frame, and the record does not name the source.

| attempt | result |
|---|---|
| Keep such an extent while any leader reports unreadable bytes | The damaged extent is itself reported, so it stays for good: `TestExtentWithALostUnitIsReclaimedOnlyAfterItsObjectIsDeleted` failed in 6 of 8 cases. The source was also still deleted before the first report, and a kept frame makes no object readable. |
| List the segments of all lost extents, and verify the unidentified bytes with the write ID of each | Not built. It needs a new query over all records, and a move that does not start from a frame's owner, in compaction and in the orphan check. |

**Test.** `TestKnownIssueSourceOfALostMoveIsDeletedIfItsOwnerIsDamagedEverywhere`.

## A leader on protocol version 2: open

It returns no relocation, so an upgraded worker takes the frame for dead. That worker could refuse such an answer, but the cluster then has a storage node of `b42705b`.
Its own compaction and orphan check delete the source without asking an upgraded node, and an extent need not have a replica on one. So no change of this release can protect
a mixed cluster, and a refusal would only stop part of compaction during every upgrade. Old disks are protected if every restored node starts with this release.

**Test.** `TestKnownIssueSourceOfALostMoveIsDeletedDuringUpgrade`, which removes the relocations from the answers.
