# `tyto recover` deleted the keys that only a leaderless absorbing shard had

**Found by** an independent tester (a model), with processes.

**Symptom.** A majority merged the shards X and Z into P and stopped. A minority rebuilt only X. Four voters of P returned, and
`tyto recover --accept-data-loss` rebuilt P with the start of X as its end. The acknowledged keys of Z were deleted, and their range had no shard.

**Cause.** `checkTruncation` ran only for an overlap that a leader and a majority of P confirmed, but `correctRange` truncates in every rebuild.

**Fix.** The check runs for every rebuild. It now accepts later shards that overlap each other, as they do after missed splits.

**Not refused.** A next shard whose generation is below `RebuildGenerationStep` descends from no rebuild, so P has only missed its split.
The truncated keys then have other shards, even if none is reachable, and a refusal would block an ordinary recovery.

**Cost.** Such a P stays without a leader until a majority of its voters returns. The same holds for a P that has missed splits, if the next shard has that generation or a higher one,
and neither a reachable store nor the cluster map knows one of the other new shards. No format or message changes.

**Open.** The keys of Z give 503 while the overlap stays (`OverlapRemainsIfOnlyTheAbsorberHasLaterKeys`). From reading: the check uses the applied ranges, so it misses a merge that only the rebuild applies.

**Tests.** `TestLeaderlessAbsorberKeepsTheKeysThatNoOtherShardHas`, which fails without the fix, and `TestLeaderlessAbsorberIsTruncatedIfAllItsKeysHaveAShard`. The tester's script passes with the fix (1 run).
