# The restore procedure omitted the step after a lost split

**Found by** a tester (a model), on real processes, in 2 of 2 runs.

**Symptom.** The journal disks were copied before a split, and the data disks after it. After the restore, 20 and 30 of 40 unchanged objects gave 503, although the
procedure said that requests are served. `tyto recover --confirm --accept-data-loss` made all readable.

**Cause.** The saved map lists a split that no journal has, so the routers ignore the shard that owns the keys. That is intended, and the procedure did not say so.

**Fix.** The procedure has the step.

**Rejected.** Raising the shard's generation unattended, once every node has answered without the later shards. The disks are then exactly those of a cluster whose journal volumes
were attached from old copies by mistake, while the current ones still exist. The map proves that acknowledged writes are missing. Serving would return replaced versions,
and start a history with which those volumes could no longer be joined. Only the operator knows which case it is.

**Test.** `TestRecoverRemovesARolledBackSplitFromTheMap` already requires both the 503 and the recovery.
