# On 120 machines, an overload queued requests until their deadline

**Found by** a tester (a model), in one run on 120 machines.

**Symptom.** Requests queued for seconds, and some got `ServiceUnavailable` instead of `SlowDown`.

**Cause.** Admission counted a gateway's requests in slots that expired, and lowered their number only while goroutines waited for a thread. There the requests wait in tunnels and on other nodes.

**Fix.** [Windows that follow the latency and the backlog](../decisions/overload.md#third-version-windows-that-follow-the-latency), for the node and for each shard.

**Cost.** A few atomic operations for each request, and on a busy node a search for its shard and a mutex. An overload whose requests take under 0.5 s is no longer refused.

**Tests.** `TestOverloadIsShedBeforeAnyDeadlineAndEnds`, `TestGatewaysShareAnOverloadedShard`, `TestNothingIsRefusedWithoutOverload` and `TestSlowShardDoesNotKeepOthersOut`, in virtual time.
