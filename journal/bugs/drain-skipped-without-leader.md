# A serving node skipped its drain, and a restarted one could stay unready

**Found by** a tester (a model), once in a long record: after SIGTERM a node closed its port at once, and 20 of 20 requests failed. The second effect was found by reading.

**Cause.** Readiness was latched by the first check at which *every* shard had a leader, and only a ready node drained. A node that nothing had probed since its start, and that was stopped during a merge, had never latched.
The same condition kept a restarted node out of its load balancer for as long as any one shard lacked a leader, although it could serve all the others.

**Fix.** A node drains unless it refuses every request. It waits for the leaders for at most 30 s after it has reached the controller, which still covers the recovery after a reboot of all machines.

**Tests.** `TestNodeDrainsAlthoughAShardHasNoLeader` and `TestNodeBecomesReadyAlthoughAShardHasNoLeader`. Both set the state directly. The case was not repeated on real processes.
