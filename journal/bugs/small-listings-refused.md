# A burst of listings that returned one key each got SlowDown

**Found by** a reviewer of the API (a model), as a regression of [the bound on listings](large-listings-memory.md).

**Symptom.** With 5 ms between zones, about half of 2,000 listings of one key were refused by an idle cluster.

**Cause.** Each listing was charged for its limit of 1,001 entries, so 16 were in flight to a shard.

**Fix.** A listing first requests, and is charged for, twice the entries of the route's last page, at least 32. If that page is full, the client discards it and reads
with the full limit. Continuing after it would end the snapshot that a page is within a shard.

**Cost.** A long page that follows a short one takes a second round trip.

**Tests.** `TestBurstOfShortListingsIsServed`. `TestListingsInFlightAreBoundedForEachShard` now lists full pages, with the same assertions.
