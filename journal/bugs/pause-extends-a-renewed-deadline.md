# A pause extended an election deadline that had already been renewed

**Found by** an independent tester (a model), by reading, after two nodes had taken 46 s and 55 s to remove a replica after a pause of 45 s.

**Symptom.** A replica that its shard had removed during a pause stayed for as long again. Until then its node deferred all deletions.

**Cause.** The first tick after a pause adds the pause to the election deadlines. If a queued message of the leader was handled first, they were already
current. The replica then neither campaigned nor polled, and so did not learn of its removal.

**Fix.** A replica records when it last set its campaign deadline, and the tick adds only the part of the pause that followed.
A limit by `lastContact` was not enough: the campaign timer and a vote for a candidate also renew the deadline, without any leader.

**Cost.** None. Leases do not depend on these deadlines (I4).

**Test.** `TestPauseDoesNotExtendARenewedElectionDeadline` failed for all three renewals before.
