# A gateway with stopped clocks wrote plaintext after PutBucketEncryption

**Found by** a tester (a model). It was a known issue of release 0.4.

**Symptom.** A gateway that was frozen while a bucket got its default wrote its next small PUT to five disks as plaintext. The shard refused the commit, and the PUT was written again encrypted, but the first bytes stayed until compaction.

**Cause.** The gateway trusted its cached bucket for [the length of a lease](../decisions/encryption-at-rest.md#cached-buckets-wrote-plaintext), which a stopped clock never ends.

**Fix.** Once a master key exists, a gateway reads the key's shard before it stores any plaintext, as it already did for a stream. Encrypted PUTs, and clusters without a master key, make no further call.

Without a clock, the proof needs a message that is sent after the PUT has arrived, or the consent of every gateway. These other ways were not built:

| option | verdict |
|---|---|
| PutBucketEncryption waits for every node of the map | Free for PUTs, but one stopped gateway fails the call until it is decommissioned. |
| The stores refuse an append with an old count of announcements | Free, but a frozen storage node still writes to its own disk. |
| Encrypt every body | It costs 6 to 12%, and the loss of the master key would also lose the buckets that never asked for it. |

**Cost.** Nine nodes and the client shared four cores of a machine with a load of about 90. `tyto bench --connections 256 --rate max --duration 5s` ran on plain buckets, alternately, on tmpfs. No answer was wrong.

| requests/s | before | after |
|---|---|---|
| `ingest` | 9,339; 8,274; 9,896 | 5,387; 6,688; 8,097 |
| `mixed` | 12,828; 12,646; 16,210 | 12,638; 14,741; 16,478 |
| `hot-key`, `--write-rate 1000` | 29,211; 20,606; 21,277 | 17,742; 25,125; 26,536 |

The median of pure ingest falls by 28%, and fell by 22% in an earlier series. The other two differ by less than their spread. Between zones, such a PUT also takes as much longer as a HEAD does, which was not measured.
`tyto dev` always has a master key, so its benchmarks include this cost.

**Sharing the read.** The shard cannot decide this at the commit, because the plaintext is on the disks by then. But any shard of the bucket can confirm it, for every PUT that arrived before the read began.
So while one read is in flight, further PUTs gather for up to 2 ms and share the next. A lone PUT never waits. If the shared read fails or takes 50 ms, each PUT reads its own shard, so that one unavailable shard fails no PUT to another.

`ingest` on nine nodes, 24 cores, tmpfs, steps of 3 s, alternately. The host disturbed the first run of the release.

| | PUTs/s | server CPU, µs for each |
|---|---|---|
| Release 0.4 | 56,655; 87,952; 91,481; 88,014 | 392; 244; 231; 244 |
| One read for each PUT | 63,790; 67,960; 68,023; 65,059 | 328; 305; 310; 317 |
| **Shared reads** | 74,818; 78,311; 86,365; 80,356 | 282; 266; 245; 262 |

**Tests.** `TestNodeWithAStoppedClockWritesNoPlaintextUnderAMissedDefault`, `TestWritesShareOnlyConfirmationsOfTheirBucketThatBeginAfterThem`.
