# New shards stopped when a second zone failed just after the first returned

**Found** by an independent tester (a model). Zone c missed three splits and returned, and zone b stopped while c applied them. The new shards were
unavailable for over 15 s.

**Cause.** The parent's floor after the restart included the splits, so zone c might have had those shards and lost them. Their replicas had to
poll, and only three restored voters were left.

**Fix.** A replica that matches its [marker](rollback-timeout-serves-old-value.md) keeps its floor from before the restart. The splits are above that
floor, so their replicas have nothing to recover.

**Cost.** If zone c's machines have rebooted, the new shards wait for zone b or for an operator, where they waited 15 s. The window lasts from
the parent's recovery until the new replicas exist. Polling for shards that have no local replica yet would close it, and was not built.
Nothing is safe once zone b has gone: a write to the new shard may have been on zones b and c only, before a rollback of zone c.

**Test.** `TestMarkerLetsAZoneThatMissedSplitsReplaceAnother`.

## Closing the window after a reboot

A poll of a recovering replica without an intact marker now carries a second boot ID and nonce. Each receiver passes them to its replicas that
start inside the sender's range, and the sender keeps their reports until it has a replica of that shard. That is an ordinary poll whose
reports are delayed, so the rules of the floor are unchanged. Only shards that start strictly inside the range qualify: the sender may have a
replica of any other, and a second boot ID would make that one recover again.

Polling by the cluster map's directory was rejected, because a rebooted node may have no newer map while the root shard has no leader.
Zone b must still be up when zone c first polls, as for the parent.

**Tests.** `TestRebootedZoneServesAMissedSplitWithoutASecondZone`, and `TestI3EarlyReportsGiveTheFloorOfAMissedSplit` with its mutant.
