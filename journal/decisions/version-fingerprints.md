# A self-copy and a restore depend on fingerprints of versions

**Problem.** [A copy of a noncurrent version](../bugs/self-copy-of-a-noncurrent-version-ignored-changes.md) and [`tyto restore`](../bugs/restore-ignored-concurrent-changes.md) committed although what they had read had changed.
A shard could check only the current object, by its ETag or by its write ID and revision.

**Decision.** A fingerprint is 128 bits of the SHA-256 of a version's write ID, headers and tags. A command can require one of the key's newest version or marker, and one of a version by ID.
The first also requires enabled versioning, which the shard knows to be current because it accepts the bucket's generation (I13). Listings with `metadata=true` show fingerprints only once every node can check them,
so their absence is how the command detects an older cluster, before its first write.

None of the other options was built; each fails on a case that the tests have.

| Option | Why not |
|---|---|
| The version ID | `null` names different versions over time, and PutObjectTagging keeps the ID |
| The write ID and the revision | Compaction raises the revision, so a restore would skip keys that no client has touched, and a long copy would start again |
| For a noncurrent source, a condition on the newest version | It misses new tags and the removal of the source, and cannot name a marker |
| The command stops at the first response with the ID `null` | Up to `--concurrency` versions are lost by then |

The source of `tyto restore` is checked in two steps: the gateway compares the fingerprint with the record that it reads, and the shard compares that record's write ID and revision.
