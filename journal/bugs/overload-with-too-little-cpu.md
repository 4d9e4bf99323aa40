# Overload gave `ServiceUnavailable` on a node with too little CPU

**Found by** the overload benchmark.

**Symptom.** Where a node gets a fraction of the time of its `GOMAXPROCS` threads, admitted requests reached their deadline instead of getting
`SlowDown`, and almost none was served.

**Cause.** Slots expire so that requests for a failed shard do not keep others out. The expiry alone admits about one request for each slot
in two periods, and a node that completes fewer builds a queue. On real processes, the slots themselves were too many as well.

**What had stood in the way.** Latency alone cannot tell a slow node from a failed shard or a slow disk, and fewer slots cost throughput ([overload.md](../decisions/overload.md)).

**Attempts.** Nine nodes with `GOMAXPROCS=4` shared one core of a machine with a load of about 100, with disks in memory. The load was
`tyto bench --mix 1:1:0 --objects 2000 --connections 18000 --rate 40000 --warmup 10s --duration 8s --timeout 30s`. Cells list every run.

| Version | Served per second | `ServiceUnavailable` | `SlowDown` |
|---|---|---|---|
| Before, alternating with attempt 1 | 1,122; 377 | 40,369; 50,574 | 4,991; 5,431 |
| 1. A period lasts for the mean latency of the served requests | 595; 360 | 41,121; 42,325 | 15,700; 14,559 |
| 2. That, and the slots shrink while the scheduling delay exceeds 50 ms | 2,887 | 10,306 | 39,785 |
| 3. They shrink while the latency exceeds 750 ms and the delay 2 ms | 2,974 | 0 | 52,303 |
| **4. That, and the time since the last served request counts as a latency** | 2,728; 2,292; 2,500 | 0; 0; 0 | 53,252; 53,046; 52,647 |
| Before, alternating with attempt 4 | 107; 204; 307 | 57,014; 52,006; 48,219 | 9,038; 7,248; 11,663 |

1. **A wrong guess:** this follows from the cause above, and did nothing on real processes, where 1,024 admitted requests take 4 s by themselves. It stays, because the expiry of 16 slots can still exceed what a node serves.
2. The delay of one yield varied from 0 to 665 ms, because Go's threads mostly waited in the kernel. It shows that the CPU is short, but not by how much.
3. The latency sets the number, and the delay only permits a change. Requests for a failed shard are not served and use no CPU, so they move neither.
4. In the model, requests share the CPU equally and none ended for 6 s, so the mean had no sample.

**Cost.** None while the demand is within the slots. In a milder overload (`mixed`, two cores, 12,000 connections), no version gave `ServiceUnavailable`. Before served 18,547 and 16,562 requests a second,
attempt 1 served 16,185 and 16,387, and attempt 3 served 15,988, with 15,000 to 21,000 refusals instead of 500 to 1,800. A loss of up to a tenth is possible there; that machine cannot resolve it.
On six quiet cores with 18,000 connections, attempt 4 served 48,031, 51,345 and 46,014 requests a second, with about 29,000 `SlowDown` and no other error. My script ran out of time before the runs of the old version.

**What remains.** A node admits everything in the first two seconds of an overload, as it must during a failover, and needs about four more to shrink its slots. Those requests can still reach their deadline.

**Tests.** `TestNodeWithTooLittleCPUAdmitsWhatItServes`, in virtual time. [Windows](../decisions/overload.md#third-version-windows-that-follow-the-latency) have since replaced the slots.
