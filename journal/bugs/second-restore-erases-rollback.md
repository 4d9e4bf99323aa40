# A second restore erased a detected rollback

**Found** by an independent tester (a model). Four holders of a write were restored to an older snapshot, logged their rollback, and were then
restored to a newer one. They outwaited the fifth holder and served the old value. `--assume-intact-disks` accepted them too.

**Cause.** The first restore lowered the [marker's segment number](marker-outlives-downgrade.md). The second disk had a later segment, so the
whole marker was discarded as outdated. The other rows came from a search for the same mistake. Each test failed before the fix.

| evidence was lost by | fix | test |
|---|---|---|
| A disk with a later segment | An outdated marker proves no replica intact, but still proves a loss. | `TestSecondRestoreKeepsADetectedRollback` |
| A reboot after the detection | Log records carry the flag until the replica is restored. A shard that is split off inherits it. | `TestRebootKeepsADetectedRollback` |
| A disk from before the shard's split | The marker keeps the flag of an absent replica, for the answer to a poll and for a later replica. | `TestRestoreWithoutAShardKeepsItsRollback` |
| A copy from a history that a restore of all nodes had abandoned. With higher terms and no later segment, it passed for intact. | Each opening of a store has a run ID, in the marker and in each segment's first frame. Only the marker's run is intact, and an earlier one is a rollback. | `TestCopyFromAnAbandonedHistoryIsNotIntact` |

The marker has two run IDs, the last synced and the current, so that a kill around the first sync leaves the store intact.
A segment number that never falls would not do: a restored log reuses the numbers, and they must be consecutive for older releases.

**Cost.** One more rewrite of the marker at each start, and two log records for each rolled-back replica. The log has two new fields, which older releases ignore.
A copy from before the last restart now counts as a rollback even if it lacks no promise.

**Limits.** If a disk is restored again and its machine also reboots, nothing of the detection remains. A reboot alone forgets the flag of a shard that the disk lacks.
A copy from an abandoned history still takes part in a recovery, where its higher terms count. That case was not tested.
