# On an overloaded node, one access key held every slot

**Found by** a developer (a model), from one failure of `TestStalledBodiesDoNotBlockOtherRequests` under the race detector on a saturated machine.

**Symptom.** That test starts 1,088 stalled requests. When this took over 2 s on one thread, the node counted as overloaded and answered `SlowDown`.
That is documented for the key that causes the load, but any other key got the same answer.

**Cause.** A stalled write holds its slot for up to 2 s, so about 64 new ones a second for each thread keep all slots taken. Unlike
[the other limits](one-key-starves-others.md), the slots had no reserve.

**Fix.** Each gate has an eighth more slots as a reserve, of which one key can hold a quarter. They need no wait.

**Rejected.** A queue for each key, served in turn. Slots of stalled requests expire together every 2 s, and a request waits for 400 ms, so most would still be refused.

**Cost.** An overloaded node runs 3% more requests at once with one key, and 12% more with four. Four stalled keys together still fill the reserve.

**Tests.** `TestOneAccessKeyCannotFillTheWindowOfANode`, since [windows replaced the slots](../decisions/overload.md#third-version-windows-that-follow-the-latency). The test that failed is about the buffer budgets, and now has enough slots to be independent of the machine's speed.
