# An isolated node stayed ready

**Found by** an independent review against operating-system and library behaviour (a model).

**Symptom.** `/readyz` answered 200 on a node that failed every request, so a load balancer kept using it.

**Cause.** Readiness was set once and never checked again.

**Fix.** A node is ready only while it has its [key lease](restarted-node-accepts-revoked-key.md), without which it refuses every request. The loss of the
controller or of a zone does not end the lease.

**Cost.** All nodes are unready while neither the root shard nor the storage nodes have a reachable majority. They answer 503 then in any case.

**Test.** `TestNodeThatReachesAMinorityAnswers503AndIsNotReady`.
