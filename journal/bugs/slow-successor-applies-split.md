# A follower with a slow disk became the leader while it applied splits, and its keys got 503 for up to 25 s

**Found by** a tester (a model), on real processes: after a failover in 3 of 3 runs, and by the controller's balancing, with no other fault, in 3 of 11 clusters.

**Cause.** A leader serves only after it has applied the earlier entries, and each split flushes the database. Three rules should have kept such a replica from leading, and each looked at something else.
"Caught up" compared logs and not applied states. The sync latency is unknown on a store that writes little. And the rule for slow range changes timed only those that the leader had proposed itself.

**Fix.** A replica tracks for how long it has had committed splits or merges to apply. After 300 ms it reports itself as stalled, in the field that a stalled disk already uses, so nodes of 0.4 understand it.
It is then no successor, counts as slow for the controller, and campaigns last. That leaves a replica that wins before its backlog is 300 ms old, or that learns of the commit only as leader.
It resigns after 700 ms if a follower reports no backlog. The gap between the two times keeps a leader in office when all disks are slow: its followers have reported by then.

**Rejected.** Reporting the applied index in every heartbeat response needs a new field, and followers apply lazily, so a healthy one is behind too.

**Test.** `TestSlowFollowerDoesNotLeadWhileItAppliesARangeChange`, for a split and a merge, and a failover before and after the 300 ms. All four fail with the failpoint `lead-with-range-change-backlog`.
