# A burst of requests during a failover got `SlowDown`

**Found by** a tester (a model), on real processes, in 7 of 8 rounds. No release had it.

**Symptom.** 1,000 connections sent three requests each to a quiet gateway while the leader was paused. Every answer came within 0.83 s, yet 91 to 295 were `SlowDown`.

**Cause.** The [node's limit](../decisions/overload.md#on-120-machines) began once the load exceeded 2.5 s of the recent rate of service. On a quiet node that rate is the past demand, near 0, and not the capacity.

**Fix.** The rule applies only after three slow intervals in a row with no fall in the load. The node has then served at its capacity for half a second, and the end of a stall causes at most two.

**Cost.** The limit begins later. In the model, a jump to six times the capacity was shed before any deadline, and that case left the test. Three times the capacity still is.

**Test.** `TestNothingIsRefusedWithoutOverload`, with a burst at a quiet node.
