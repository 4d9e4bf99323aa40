# A former leader deleted an extent that a download had pinned

**Found by** an independent tester of the data path (a model).

**Symptom.** After the leader of the extent table had been isolated for 70 s, a slow GET of a deleted 96 MiB object ended after 35 MiB.

**Cause.** The poller took a minute of its own failed polls for the death of every other node, and the deletion then committed through the new leader.
It also gave up after one failed poll if the controller reported a minute of downtime.

**Fix.** A silent node counts as dead only if the polls have failed for a minute and the controller reports a minute of downtime, or if it was removed.
A node that stops leading a shard cancels that shard's waits. Silent nodes stay polled, so only the first deletion of an outage waits for the minute.

**Cost.** That minute, once for each leader and outage. A gateway that is itself cut off from everyone for a minute still loses its pins.

**Tests.** `TestIsolatedPollerDoesNotTakeItsFailedPollsForReleasedPins`, `TestFormerLeaderCancelsItsWaitForPins`, `TestRemovedNodeHoldsNoExtent`.
