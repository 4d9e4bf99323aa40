# Concurrent listings of long keys took memory past its bound

**Found by** an independent stress tester (a model).

**Symptom.** 2,700 clients that listed 1,000 keys of 1,024 bytes took a node to 3,935 MiB against a bound of 1,509, and half of another
client's PUTs failed.

**Cause.** Admission counts requests. Nothing counted the pages that a shard built and queued ahead of commit replies, or the XML that a
gateway held.

**Fix.** A gateway has at most 16,384 requested entries in flight to one shard, and 131,072 in all. A listing that waits 2.5 s for either
gets `SlowDown`. A result of over 64 KiB counts against the budget of XML documents until the client has read it. The same load then peaked
at 379 MiB, and all 137 PUTs succeeded, in one run on a busy machine.

**Rejected.** One budget for the whole gateway, reserved before the read, would let one unavailable shard block the listings of all others.

**Not changed.** A page still steps over the tombstones of deleted keys until Pebble compacts them. The client gets 503 at its deadline, but
the scan is not interrupted. Pebble's iterator takes no deadline and no limit on skipped entries (`TestKnownIssueOneStepOfAScanVisitsEveryDeletedRow`).
The size of a shard bounds the scan. On the bare database, during and after the deletion of all 5 million rows of a full shard, one scan took up to 5 s on an overloaded machine.
In the one run that was followed for two minutes, Pebble's own compactions then kept it under 0.25 s. It was not reproduced through S3.
Scans now [start that compaction](listing-deleted-keys.md).

**Cost.** One gateway completes at most 16 listings with `max-keys=1000` of one shard in each round trip. At first that held however few keys
they returned: see [small-listings-refused.md](small-listings-refused.md).

**Tests.** `TestListingsInFlightAreBoundedForEachShard` and `TestUnreadListingsCountAgainstTheDocumentBudget`.
