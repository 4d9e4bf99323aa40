# A leader with a round trip just over 700 ms kept its shard

**Found by** an independent tester (a model).

**Symptom.** With 351 ms each way between a leader and the other zones, requests took 1.4 s for as long as the delay lasted, and some got 503.

**Cause.** A follower was live only if the round that it had acknowledged was *sent* under 700 ms ago. The leader kept its majority until 816 ms,
but had no live follower to compare itself with or to hand over to.

**Fix.** A follower is live for 700 ms from the *arrival* of its response. Leases still count from the sending.

**Test.** `TestLeaderWithARoundTripAboveTheElectionTimeoutHandsOver`.
