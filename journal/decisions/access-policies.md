# Policies are checked against cached state, and confirmed by the shards' replies

**Problem.** Catalogs vend credentials with session policies, and operators want a `Deny`. A change must hold on every node once it is acknowledged,
and a request must cost no further message. Gateways cache both keys and buckets.

## Where a bucket's policy is stored

| option | verdict |
|---|---|
| In the cluster map, beside the keys | The revocation floor would cover it with no new rule. But deleting a bucket and its policy would be two writes, so a crash could leave an `Allow` for the next bucket of that name. And any tenant could grow the map, and raise the floor of every shard in a loop |
| Shards evaluate the policy | Every command and lookup would carry the principal and the request's headers, and one lookup answers many requests |
| **In `Bucket.configuration`** | Chosen. It ends with its bucket, and a change closes only that bucket's shards ([bucket-configuration.md](bucket-configuration.md)) |

Grants stay in the map, and a change of them advances the revocation version like a [revocation](revocation-floor.md).

## The check

1. The gateway evaluates the request against its cached key and bucket, and records each action that it allowed.
2. The operation runs. A shard refuses an old generation, and the metadata client then replaces the cached bucket and repeats the call.
3. Before the response and before each commit, the gateway compares the cache's pointer with that of step 1. If it is the same, the shards have answered under that
   policy. Otherwise it reads the bucket and evaluates the recorded actions again. The key is treated alike. A copy has two buckets.

The first plan for step 3 was to evaluate whatever the cache then held. But two concurrent refreshes can store their rows in either order, and an entry can be evicted,
so the cache can hold an older policy than the operation used. A replaced pointer never returns, so identity has neither problem.

- **A refusal** has no shard's reply, so it reads the bucket once; otherwise a new `Allow` would never reach a gateway that only refuses. That is why admission now precedes authorization,
  and why a refusal is a 503 while the bucket's first shard is down.
- **A change of the bucket itself** cannot read the bucket at its commits, because it has closed it. It also starts again after a lost compare-and-set, and would then replace a policy that denies it.
  So the closure passes the policy of the very row that it replaces to the caller.

## What the test found

`TestPolicyChangeHoldsOnEveryNode` sends one request of each kind as a gateway's first after a change. The known gap was a hit under a key lease. The test failed **in all three modes**:
a lookup compared the generation only for an absent key, since an existing object proved that its bucket existed. GET, HEAD and the source of a copy would have kept the old policy
without a limit in time. Now every lookup compares it, for a read lock and a map lookup per key. The price is that a gateway needs the root shard once after a bucket's closure for reads of existing objects too.

A closure and a revocation floor now also count as a write to all keys, which ends the shard's key leases. That removed the 5 s in which `lease` mode served a revoked key.

## The evaluator

It is written here: the libraries only parse, are AGPL, or are parts of other servers. Actions are a bit set, and a pattern is split at each `*` and matched without backtracking.
Grants are matched directly, in the same function. Compiling them to statements would have needed a cache per key for no new behaviour.

Whatever the evaluator does not know is refused when it is stored, because ignoring it widens an `Allow` or disables a `Deny`: also a misspelled action, a resource in another bucket,
a principal that is no key, and a repeated JSON member. `read-put` may not change tags, since a lifecycle rule can delete by tag.

## Tokens

A token is the session itself, sealed with AES-GCM under a key from the join token, the cluster's ID and the session's ID. Sealing it with the parent's secret was rejected: that key's holder
could then extend a session, or forge the web identity that the audit log shows. The token has a digest of the parent's secret, so a key that is imported later under the same ID does not inherit it.

Nodes cache opened tokens. The cache of signing keys was a map that each new key copied, and that was emptied at 4,096 entries; it is now the same bounded cache as the others.

`go-oidc` was the plan for web identities. Its key set fetches again for every token that it cannot verify, which any host can send, and keeps a withdrawn key until then. Only the JOSE library under it is used.

## What it costs

`BenchmarkAuthorization` gives 35 ns for a key, 0.5 µs for a cached session with a catalog's policy, and 145 µs for opening a token. An audit line takes 0.65 µs.
From that, tokens should have cost 0.3% of a request. **That guess was wrong by a factor of twenty**: with 1,000 sessions, none of a session's memory is in the CPU's caches.

Nine nodes on 24 cores, disks in memory, `mixed` at its peak, 2,048 connections, four steps of 5 s in each cluster, in thousands of requests/s. The builds alternated.
The host withheld 57 to 143 s of CPU in each run, so these are disturbed, and later steps are slower in both builds.

| build | step 1 | step 2 | step 3 | step 4 | steps 2 and 3 over 1 and 4: rate; CPU per request |
|---|---|---|---|---|---|
| `df201ea`, before; a key in every step | 87, 133, 108 | 86, 109, 101 | 84, 110, 105 | 93, 102, 101 | 0.95, 0.93, 0.99; 1.03, 1.03, 0.99 |
| `0f8f076`, with the audit log; `--sessions 1000` in steps 2 and 3 | 126, 119, 116 | 112, 108, 95 | 112, 97, 97 | 93, 100, 92 | 1.03, 0.94, 0.92; 0.97, 1.09, 1.10 |

Without tokens, no loss shows. With them, the runs cannot tell 0 from 6%. No answer was wrong, and none of 1.3 million audit lines was dropped. Shares of a CPU profile vary less
(nine nodes on a few shared cores, 1,008 connections, one run each):

| share of the servers' CPU | key, before | 1,000 sessions, before | key, after | 1,000 sessions, after |
|---|---|---|---|---|
| Parsing the head | 1.5% | 1.5% | 1.1% | 1.7% |
| Authentication | 3.6% | 8.9% | 4.5% | 6.6% |
| Authorization | 0.7% | 2.7% | 0.7% | 1.0% |
| **Tokens add** | | **7.3%** | | **3.0%** |

"After" has three changes, measured together; the first two show in authentication and the third in authorization:

- A signing key had its own pool of HMAC states. It is now 32 bytes and its scope, and the HMAC is two calls of SHA-256 on a shared buffer.
- A session's ID, secret and token share one allocation.
- Sessions with the same policy text share the parsed policy. All of the benchmark's sessions do, as a table's workers would. With a different policy in each, expect the earlier 2.7%, and about 4.7% in all.

With one key and warm caches, `BenchmarkVerify` rose from 1.4 to 1.8 µs (medians of three), for the bounded cache and two more blocks of SHA-256.
The audit log is 0.3 to 0.6% of the profile. What remains is two cache lookups and the token's bytes. Remembering the session and the signing key in the connection would remove the lookups. The session [now keeps its signing key](encryption-cost.md), which removes one.

Creating 10,298 keys through 64 clients took 8 s for the first thousand and 34 s for the tenth, on a loaded machine: each change copies and indexes all keys. The 300 that had expired made room.

## Lifecycle rules in the audit log

The log was written by the S3 and admin servers, so it lacked the deletions by rules. The sweep now records each command that was applied, and each whose outcome is unknown with status 503: if that one was applied, no later sweep would see the row.
The state machine knows every outcome, but each of nine voters would write the line, and again at each replay. The lines have the priority of other changes, so with a slow output a large sweep can displace those of clients; both count as dropped.
