# After a restore across a merge and voter moves, some keys have no leader in either history

**Open.** **Found by** a tester (a model), on real processes, in 4 of 4 runs. Without the merge, 16 of 16 restores served every object, as did 16 of 16 of release 0.4, which were not checked for a fork.

**Symptom.** Six voters of each shard moved between the snapshots, and the shards merged. The nodes with the later snapshots started about 0.1 s after the others.
10 to 15 of 15 objects stayed unreadable, and the six later nodes were diverged. No loss was seen. A forced recovery was refused until their stores were set aside.
It then served every object in one run of three. In the other two it rebuilt only the left shard, and 9 and 6 objects still gave 503 after 20 s, for an unknown cause.

**Cause.** [The fix for forked shards](../decisions/rival-memberships.md) chooses a history for each shard, and the two sides of a merge can choose differently.

1. The former voters of the left shard, which has no leader yet, adopt the later membership from a poll. `tickRecovery` deletes their replicas 4 s after their start.
2. The absorbed shard has already recovered, so `compareWithRecoveringState` does not set `isAbsorbed`. It elects a leader, with a term gap.
3. That gap supersedes the later replicas of the merged shard. The left range keeps three earlier replicas and six diverged ones.

**Why it is open.** It was found too late to change the recovery protocol and test that. The fix stays, because the fork lost acknowledged writes.

**Start order.** [The manual](../../docs/operations.md#restoring-every-node) starts the later nodes first, so that their polls reach both shards before either recovers. With 8 s between the groups,
that served in the one run on real processes, and gave the merged shard a leader in 4 of 4 in virtual time. The opposite order with 2.5 s served in one run too, but is not reliable: the test shows the bug with the earlier nodes first.

**Idea, not tried.** A former voter keeps its replica until the later membership has a leader. If that membership is superseded instead, the replica forgets it and continues in its own history.
It may forget only on proof that the later voters can never recover: they counted its promise, and a timeout would allow the fork again.

**Test.** `TestKnownIssueRestoreAcrossAMergeLeavesKeysWithoutALeader`. With equal earlier memberships, no delay from 0 to 8 s hit the race in virtual time (19 delays, 4 runs each).
So the left shard's earlier membership has one of the later nodes, for which it still waits when the absorbed shard elects a leader.
