# A node that could not be dialed blocked the replacement of lost voters

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With one spare node that advertised a closed port, shards kept a lost voter although another spare worked. The status named no cause.

**Cause.** The planner took heartbeats for proof that a node is reachable, but a snapshot needs a connection that the leader dials. The leader waited 30 minutes, and then got the same target.

**Fix.** During a replacement, the leader calls the target on a connection that it has dialed. After 10 s without an answer it ends the replacement, and lists the target in its heartbeats
until a call succeeds. The planner gives that leader no listed target, and the status names it. A limit on the learner's progress was rejected, because a large snapshot shows none until it ends.

**Cost.** Each leader loses 10 s once on such a target. One field in the heartbeat.

**Test.** `TestLostVotersMoveToAReachableNode`.
