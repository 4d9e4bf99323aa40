# Fenced standbys outnumber a write's attempts

**Found by** `TestWritesSucceedAfterAFenceFromAMapThatARebuildHasLost`, which failed in 2 of 56 runs with 503 and "extent is fenced".

**Cause.** A shard's fence was above the epoch of the gateway's nine standby extents, and no disk had that fence. Each refusal retired only the current extent, so each of the PUT's eight attempts took another fenced standby.

**Fix.** A refusal also retires every standby of an earlier epoch than the map's (`TestWriteAfterAFenceUsesNoStandbyOfAnEarlierEpoch`).
