# A leader with a slow disk stopped its shard during a split or a merge

**Found by** an independent tester (a model).

**Symptom.** With 700 ms for each operation of the leader's journal disk, a split stopped the shard for 12 s, and a merge two shards for 24 s.

**Cause.** Applying the change takes about 17 disk operations in series. None counted as a stall, a store that only serves reads has no sync
latency, and a suspended leader does not hand over as slow.

**Fix.** The leader times the change's own log entry. It resigns once it has been applying that for 1 s, if its sync of the entry took over three times
as long as the commit, plus 100 ms. If all disks are slow, so is the commit, and the leader stays. The tester's scripts then measured 0.8 s (two splits) and 1.2 s (one merge).

**Failed attempt.** Comparing the leader's applied index with those of its followers: they learn of a commit only after the leader has applied it.

**Limit.** A disk that becomes slow only after that sync was not noticed, unless it stalled. That was [fixed later](leader-slows-after-range-change-sync.md).

**Cost.** One election in that case. The protocol is unchanged.

**Tests.** `TestLeaderWhoseDiskIsSlowDuringARangeChangeResigns`, `TestLeaderStaysIfAllDisksAreSlowDuringARangeChange`.
