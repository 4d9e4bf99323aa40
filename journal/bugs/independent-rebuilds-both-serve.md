# Two independent rebuilds both acknowledged writes

**Found by** an independent tester (a model), with processes.

**Symptom.** `tyto recover --accept-data-loss` ran on three nodes, which then failed, and again on three others. With all nodes connected,
both groups acknowledged writes, and each gave 404 for those of the other.

**Cause.** Both rebuilds had number 1, and only a higher number superseded a replica. Besides, only the origin of a rebuild polled
the voters that it had left out, and only until its restart, so the groups might never meet.

**Fix.** Rebuilds are ordered by number, and then by the history ID of their first entry. The replicas of the lower one stop, keep their data and are
reported as diverged. The upper 32 bits of an ID are now the wall time in seconds, so the later rebuild normally wins. A wrong clock
changes only which one does. Whenever a replica of a rebuilt shard opens, it polls every store that is not a member, until that store has no replica.

A gateway of the stopped group then answered 503 until its restart, if that group had reached a higher generation: its routes listed no serving voter.
Every stalled route now also probes other nodes, and after 2 s it follows a node that reports itself as the leader, whatever its term.

Stopping both groups was rejected: one returning node would stop the cluster. So was a preference for the group that has a leader, since the groups could then take turns.

**Cost.** One poll of each store for each start of such a replica, and two a second for each store that is down or diverged.
Two IDs of the same second differ in 32 random bits, not 64.
Each shard is decided alone. One that the earlier group rebuilt twice has the higher number, and keeps that group's history.

**Tests.** `TestOnlyTheLaterOfTwoIndependentRebuildsServes`, `TestStalledRouteFindsTheLeaderOfAnotherRebuild`.
