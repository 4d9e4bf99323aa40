# A node's first request after a change got an answer from the old settings

**Found by** testers (models), with three scripts and a review.

**Symptom.** Five paths used what the node had cached at the request's start.

| Path | Wrong answer | Fix |
|---|---|---|
| DeleteObjects | One newly denied key refused all others | The uncommitted keys are authorized again, up to four times |
| GET of an absent key | 403 instead of 404 after a new `Deny` | It is answered like any denied read |
| ListBuckets | Filtered by replaced grants | The grants are confirmed before the filter |
| A long copy | The CORS headers of replaced rules; a commit after a new `Deny` on its source | The permissions are confirmed before the transfer, and the source's policy is read before the commit |
| STS | A revoked key got a session, which was useless, and its identity | Each call reads the root shard's revocation floor |

**Cause.** The confirmation only repeated the recorded checks, with one result for the whole request. It did not cover what a handler had derived from the cache, nor a bucket or a request that reached no shard.

**Fix.** See the table. For STS, waiting for a renewal of the lease on the keys would need no root shard, but takes about 0.2 s for each call.

**Cost.** One more read for each copy between buckets and each call of STS, which now needs the root shard.

**Tests.** Those of `internal/node/replaced_permissions_test.go`.
