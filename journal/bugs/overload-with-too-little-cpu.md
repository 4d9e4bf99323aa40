# Overload gives `ServiceUnavailable` on a node with too little CPU (open)

**Found by** the overload benchmark.

**Symptom.** Where a node gets a fraction of the time of its `GOMAXPROCS` threads, admitted requests reach their deadline instead of getting
`SlowDown`.

**Cause.** Slots expire so that requests for a failed shard do not keep others out. The expiry alone admits about one request for each slot
in two periods, and a node that completes fewer builds a queue.

**Not fixed.** The gate cannot tell a slow node from a failed shard. Fewer slots cost throughput ([overload.md](../decisions/overload.md)), and answering
`SlowDown` at the deadline would hide outages and writes whose outcome is unknown. A fix needs admission that follows the measured service
rate.

**Test.** `TestKnownIssueNodeWithTooLittleCPUAdmitsMoreThanItServes` shows it in virtual time.
