# A slow node kept its quiescent shards, and the p99 stayed at 105 ms

**Found by** a tester (a model), in 3 of 3 runs: 30 shards with 3 reads a second each, and one node whose messages were delayed by 50 ms.

**Cause.** Only the tick of an active leader compared its store with the followers. A quiescent leader serves reads without waking, unless one tick has four of them.

**Fix.** One access wakes the leader if its store is slow. The existing rules then decide on the handover, with their cooldown.

**Rejected.** Waking every quiescent leader of a slow store would move thousands of unused shards after half a second of noise, and the controller would move them back. An unused shard delays nobody.

**Test.** `TestSlowQuiescentLeaderHandsOverOnceItIsRead`, which fails with the failpoint `keep-slow-leader-quiescent`.
