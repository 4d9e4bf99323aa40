# The holders of a recent write discarded it after a rollback

**Found** as a documented limit, and reproduced by an independent tester (a model). Five holders crashed within 600 ms of a write. One zone returned
rolled back, and the other two holders over 17 s later. The write was lost, and the status was healthy.

**Cause.** The absence timeout elected a leader without the write. The late holders had not stored its commit, so they took it for a write in flight.

**Fix and cost.** The shard [waits for two silent voters without limit](rollback-timeout-serves-old-value.md), and one of them wins the election.
Storing commits sooner cannot help, because the client is answered before any follower knows of the commit.

**Test.** `TestShardWaitsForTheOnlyHoldersOfAWrite` kills the holders at the acknowledgment.
