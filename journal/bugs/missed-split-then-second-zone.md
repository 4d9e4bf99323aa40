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
