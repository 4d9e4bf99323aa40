# A bucket's configuration changes only while the bucket is closed

**Problem.** Gateways cache buckets, and nothing invalidates that cache. Once versioning exists, a gateway that has missed its activation would overwrite a version that must be kept.
This came from reading the code; no setting uses the configuration yet.

**Requirement.** Once any request has seen a configuration, no write under an earlier one is applied. Requests must not need the root shard, or another call or byte.

| option | verdict |
|---|---|
| A second generation in each command, and a row per bucket in each shard | The first plan. It adds a field to every write, a new operation, and shard state that needs its own pruning and merging. |
| Store the configuration, then raise the shards' floors | If the gateway crashes in between, some gateways report the new configuration while others write under the old one, without a limit in time. |
| The same with a pending flag, and every reader of the row completes the change | Correct, but one unavailable shard then blocks the whole bucket until it returns. |
| Leases on cached buckets | They need clocks, or the root shard for every request. |
| **Close the bucket as a deletion does, and reopen it with the new configuration** | Chosen. |

A change makes `Bucket.generation` odd, closes every shard for it, and stores the next generation and the configuration in one compare-and-set. So the existing generation is the configuration's, and the state machine gains only a query.

- **Crash.** The row never had the new configuration. A waiting request cancels the closure after 500 ms without progress.
- **Concurrent changes and deletions** share the odd generation. One compare-and-set wins, and the others start again from the new row.
- **Splits and merges** keep markers. `client/floor` continues from the end key that the shard itself reports with its stored marker.
- **A rebuilt object shard** can have lost its marker. A write's first attempt there already reads the root row again. That compared only the ID, and so would have passed the old configuration; it now compares both.
- **A rebuilt root shard** can have lost a change, while a gateway still has its generation. Counting on from the restored row would reuse that number. So a change starts from the epoch's first generation, and a rebuild skips 64 epochs.
  The lost change itself is lost data: until a gateway receives the rebuilt map and forgets its buckets, it can use it.

**Cost.** The bucket's requests wait during a change: two commits in the root shard, and two reads and one commit in each shard. Gateways then miss their cached records of that bucket once.
A change needs every shard of the bucket. None of this was timed.

**Not covered.** Reads of existing objects did not compare the generation at first; see [access-policies.md](access-policies.md). A streamed body is written before its commit, so encryption must
compare the configurations in `commitInBucket` and write the bytes again.
