# Stalled requests of one access key made a node refuse every other key

**Found by** an independent stress tester (a model).

**Symptom.** Beside 85 stalled DeleteObjects of one key, another key's got 503. Beside 16,500 stalled PUTs, its connections were closed.

**Cause.** The limits on connections, requests in progress and XML bytes were first come, first served.

**Fix.** The last eighth of each limit is a reserve, of which one key can hold a quarter. Usage is counted by key only inside the reserve,
so an ordinary request still costs one atomic addition each way. A connection counts against the key of its first authorized request. Beyond
that key's share it gets `SlowDown`, and a new connection can evict it.

**Rejected.** Closing the largest holder's oldest connection keeps the whole capacity, but needs a count for each key on every request, and
aborts uploads that meet the documented rate.

**Cost.** One key can use 29/32 of each limit instead of all of it. Four keys together can still fill one.

**Tests.** `TestOneAccessKeyCannotExhaustRequestsOrDocumentBytes` and `TestOneAccessKeyCannotHoldEveryConnection`.
