# A rebuild ignored the epochs of absent nodes

**Found by** a developer (a model), from reading the code. It was reproduced with in-process nodes, and the test sends the fence itself.

**Symptom.** After a rebuild of the root shard from survivors whose map was more than 64 epochs (11 hours) old, PUT gave 503 `extent is fenced`.

**Cause.** The controller skips 64 epochs from the newest reachable map. An absent node can have a higher epoch, and raise a shard's fence watermark to it, before or after its return.
Its map has a lower version than the rebuild's, so [the check of lost maps](restore-reuses-epochs.md) does not see it.

**Fix.** Each heartbeat reports the highest watermark of the node's replicas. If that exceeds the stored epoch, the controller skips 64 epochs past it.
Without a lost map that never happens, because a watermark is at most the epoch of a committed map.

Using the epoch in the heartbeat was rejected: a returning node can install the new map before its first heartbeat, while its replicas keep their watermarks.

**Cost.** One field in each heartbeat. PUTs to that shard fail until the next heartbeats have spread the new epoch. `b42705b` reports no watermark.

**Test.** `TestWritesSucceedAfterAFenceFromAMapThatARebuildHasLost`.
