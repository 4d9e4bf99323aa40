# A rollback of more than 64 epochs could stop all writes

**Found by** a developer (a model), from a lead. It was reproduced in memory, not with processes.

**Symptom.** After the journals were restored from a snapshot that was more than 64 epochs (11 hours) old, PUT gave 503 `extent is fenced`.

**Cause.** The controller skipped 64 epochs from the restored map, whatever the epoch of the lost one. Until that is replaced, a node can raise the fence
watermark of a restored shard to the lost map's value. The shard then refuses every new extent until the epoch has caught up. The test sends that fence itself.

**Fix.** The controller skips from the higher of the two epochs. For a lost map that it knows only from a heartbeat, it takes the sender's oldest epoch.

**Tests.** `TestWritesSucceedAfterARollbackOfManyEpochs`, and `TestEpochSkipsPastALostMapThatOnlyAHeartbeatReports` for the heartbeat.
