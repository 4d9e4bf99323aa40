# The controller returned shards to a node that had handed them over as slow

**Found by** a tester (a model). A run on 120 machines had 911 such handovers in twelve minutes.

**Symptom.** With one journal disk delayed by 20 ms, and pauses of 6 s between writes, that node handed over 9 or 10 times in a minute, and the controller changed 13 to 17 times.

**Cause.** The planner avoided a voter only while the latest report called it slow, and samples of the sync latency expire after 3 s. In each pause the node had the fewest leaders, and so was the best target.

**Fix.** After any handover for slowness, a stalled disk or a partition, the node's heartbeats decline hot shards for 2 minutes and the others for 10 more. Each relapse doubles the 2 minutes.
The node keeps this state, so a change of the controller does not lose it. A drain can still use such a node as the last choice.
On saturated machines most nodes hand over at some time, so hot shards ignore the flag while over a third of the nodes set it.

**Cost.** A node that was slow for a second leads nothing by balancing for 2 to 12 minutes. A restart clears that.

**Tests.** `TestBalancingReturnsNoShardToANodeThatWasJustSlow`, `TestSlowNodeReceivesNoLeaderAfterItsHandover`, `TestLeaderBackoffDoublesWithEachRelapse`.
