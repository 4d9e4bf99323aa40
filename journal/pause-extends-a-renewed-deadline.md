# A pause extended an election deadline that had already been renewed

**Found by** an independent tester (a model), by reading, after two nodes had taken 46 s and 55 s to remove a replica after a pause of 45 s.

**Symptom.** A replica that its shard had removed during a pause stayed for as long again. Until then its node deferred all deletions.

**Cause.** The first tick after a pause adds the pause to the election deadlines. If a queued message of the leader was handled first, they were already
current. The replica then neither campaigned nor polled, and so did not learn of its removal.

**Not fixed.** Limiting the extension in `group.tick` to the time since `lastContact` gives the expected deadline in the test.
The journal tests and the simulation were not run to their end with that change, so it was left out.

**Test.** `TestKnownIssuePauseExtendsARenewedElectionDeadline`.
