# A listing page that crossed hundreds of shards got 503 on every retry

**Found by** an independent tester (a model).

**Symptom.** On a healthy cluster with 300 shards and 5 ms between zones, ListMultipartUploads without a prefix, and ListObjectsV2 with a delimiter,
got 503 after 4.5 s in 12 of 12 requests.

**Cause.** A listing read one shard after another until its page was full, all under one deadline. A sparse listing needs every shard.

**Fix.** From its fifth shard on, a listing prefetches 32 entries from each of the next routes, in batches as large as the number of shards that it has read, up to 256.
The tester's six requests then took 0.29 to 0.42 s, in one run on a busy machine.

- *Complete and ordered.* The listing still follows the resume keys. It takes a prefetched reply only if that starts at the resume key, or inside the common prefix
  that ends there. Otherwise, as after an unknown split or merge, it reads as before. A reply with all 32 entries is read again, so a page stays a snapshot within a shard.
- *Current.* A prefetch is an ordinary read that starts after the request, and serves only that request.
- *Available.* The listing neither waits for a shard beyond its page, nor takes its error.
- *Bounded.* Prefetches count against [the limits on entries in flight](large-listings-memory.md). Until its listing takes it, each also counts against 32,768 entries for
  the gateway: 32 in flight, and then as many as it returned. Without room, a listing reads in sequence. Waiting for room could deadlock.
- A shard that lies inside one common prefix is usually skipped. A batch has only as many of those as the listing has needed, so that 50 directories do not cost thousands of reads.

**The same mistake elsewhere.** DeleteBucket worked on 16 shards at a time with four round trips each, and missed its deadline in a test with 192 shards and 100 ms a round trip.
It now takes an eighth of the shards at a time if that is more. DeleteObjects and the repair summary call all their shards at once. Fences have 10 minutes, and the reference scan keeps its position.

**Rejected.** Reading every shard at once would multiply the load of the common page that ends in its first shard. A short page at the deadline needs a marker
that names no entry, and makes `IsTruncated` inexact.

**Cost.** A page of more than four shards can read one batch that it does not need. A gateway holds up to 32 MiB more of 1,024-byte keys.
Shards with 32 entries or more are still read in sequence, but at most 32 of them fill a page. More than 302 shards were not run.

**Tests.** `TestSparseListingOfManyShardsMeetsTheDeadline` and `TestDeletionOfABucketWithManyShardsMeetsTheDeadline` fail without the fix.
`TestPrefetchedListingEqualsASortedMapWithOutdatedRoutes`, `TestPrefetchAtAMovedBoundaryRepeatsNoKey` and `TestListingPrefetchesOnlyWithinItsBudget` guard it.
At first they passed without the checks of a reply's range: a gateway that does not know the leaders is redirected, which corrects its routes. The first two now keep all leaders on one node.
