# A leader whose disk turned slow during a split or a merge stayed

**Found by** the developer of [the earlier fix](slow-leader-during-split.md) (a model), as its limit.

**Symptom.** If each disk operation took 700 ms from just after the sync of the change's entry, the shard gave 503 until the change was applied.

**Cause.** The leader compared its disk with those of a majority only once, by that entry.

**Fix.** After each second in which the change is not applied, the leader proposes an empty entry and repeats the comparison.
Every release applies such entries, also after a freeze, because new leaders write them.

**Failed attempt.** With the same limit as for the first entry, `TestLeaderStaysIfAllDisksAreSlowDuringARangeChange` failed in 2 of 20 runs, probably because an empty entry
waited for an earlier group commit only on the leader. The limit for these entries is twice as high, and 40 of 40 runs passed.

**Cost.** One entry a second while a change is overdue. The entries end when the caller stops waiting: after a minute for a split, and after 5 s for a merge.

**Test.** `TestLeaderWhoseDiskSlowsAfterTheSyncOfARangeChangeResigns`, in virtual time. The case was not run on real processes.
