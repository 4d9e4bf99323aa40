# At a high request rate, one shard without a majority blocked a node's other shards

**Found by** a review of the data path (a model), from the code.

**Symptom.** At 20,000 requests a second to silent shards, a gateway let 40,020 calls wait. It admits 16,384 reads or writes, so requests to healthy shards
would get `503 SlowDown` until those timed out. This was shown on the router in virtual time, and not on real processes.

**Cause.** A route limited its waiting calls to 64 only after 2 s without an answer.

**Fix.** The limit also applies while 13,312 calls wait on routes that served nothing in their last 40 ms. The count spans all routes, because a lost majority
usually stops several shards.

**Failed attempt.** The first threshold was 8,192, checked every 40 ms. A reviewer (a model) showed that an ordinary failover then gave 503 to 3,400 of 12,000 readers,
with half of the slots free. The threshold is now just below what one access key can hold, and each call checks it.

**Cost.** A gateway with over 13,312 requests waiting for a failover now refuses further ones to those shards with 503.

**Test.** `TestSilentShardsTogetherHoldABoundedNumberOfCalls`.
