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
