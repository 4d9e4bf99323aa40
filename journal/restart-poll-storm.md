# The polls of 1,500 recovering shards kept them from recovering

**Found** by an independent stress tester (a model). After a restart of all nodes with a zone down, 1,571 shards did not serve within 137 s.

**Cause.** Each replica polled eight voters every 100 ms throughout the absence timeout, and at each campaign. Votes queued behind the polls until they were too old to count.

**Fix.** With [markers](rollback-timeout-serves-old-value.md), a restart of the processes needs one round of polls. After a reboot the wait can now be long,
so the interval grows by 100 ms for each 64 replicas of the store, up to 1 s. It must stay below 2 s, after which an answer no longer counts towards the timeout.

**Cost.** On a store with 640 or more replicas, a lost poll delays a recovery by 1 s. The rate still grows with the number of replicas beyond that.

**Test.** `TestStoreWithManyWaitingReplicasPollsLessOften`.

**Not confirmed on real processes.** Two runs of the report's script on a busy machine never reached its 1,500 shards. In one, the status listed no shards from some point on, and no log was kept.
