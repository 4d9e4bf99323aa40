# The polls of 1,500 recovering shards kept them from recovering

**Found** by an independent stress tester (a model). After a restart of all nodes with a zone down, 1,571 shards did not serve within 137 s.

**Cause.** Each replica polled eight voters every 100 ms throughout the absence timeout, and at each campaign. Votes queued behind the polls until they were too old to count.

**Fix.** With [markers](rollback-timeout-serves-old-value.md), a restart of the processes needs one round of polls. After a reboot the wait can now be long,
so the interval grows by 100 ms for each 64 replicas of the store, up to 1 s. It must stay below 2 s, after which an answer no longer counts towards the timeout.

**Cost.** On a store with 640 or more replicas, a lost poll delays a recovery by 1 s. The rate still grows with the number of replicas beyond that.

**Test.** `TestStoreWithManyWaitingReplicasPollsLessOften`.

**On real processes.** The report's script at first never reached its 1,500 shards, because of [another bug](low-split-load-ignored.md). With that fixed and the disks in memory,
2,496 shards served 14 s after the restart, and 2,129 after 5 s. A single shard could still be electing a leader then; in a third run, all had one 3 s later.

Two runs at load averages above 200 lost their leaders at 276 and 397 shards, before any restart, and the status then listed no shards.
In one of them the nine nodes got 1.7 cores in all, and waited for a core 13 times as long as they ran.
