# Listings of versions and of buckets take a gateway to twice its memory limit

**Found by** a tester (a model), on real processes, in 3 of 3 runs of each.

**Symptom.** With `--memory-limit 1GiB`, each of these took a node to 2.0 to 2.3 GiB. Under a cgroup limit, that would be an OOM kill.

| Load | Result | Without the trigger |
|---|---|---|
| 500 clients list the versions of 1,100 objects with 6 KB of metadata and tags | About 10 of 2,500 listings succeeded, and about 80% of another client's GETs got `SlowDown` | ListObjectsV2: 260 MiB, no error |
| 16 clients call ListBuckets with `max-buckets=1`, on 10,000 buckets with policies of 16 KB | Every call got 503 | No policies: 191 MiB, no error |

**Cause.** A row of a version page has the headers and tags even without `metadata=true`. The gateway charges 1 KiB for it, and only during each call, so the decoded entries
accumulate outside every share. Between two calls a listing queues again, so all of them advance together and time out together.

ListBuckets reads every bucket's row, with a configuration of up to 64 KiB, before it applies the prefix, the token and the page size. No share is charged.
The lifecycle service loads the same list every 30 s.

**Status.** Open. A version page could hold only summaries unless the request needs more, and stay charged by its size until it is complete.
The root shard needs a query for one page of names, IDs and times, charged to the share of listings.

**Test.** `TestKnownIssueListingOfVersionsReceivesEveryTag` and `TestKnownIssueListBucketsReceivesEveryPolicy` count the bytes that a gateway receives:
54 KB for 20 versions, and 132 KB for the names of 9 buckets.
