# Encryption at rest: a derived key for each write, and sealed chunks inside ordinary blocks

**Problem.** Tools that set `x-amz-server-side-encryption`, such as OpenTofu's state backend with `encrypt = true`, got a 501, and a disk that left the building showed every object.
Repair, compaction, erasure coding, forwarded bodies and the leaders' block caches all handle bytes, and none of them should need a key.

Unless a figure is given, an option below was decided by reading the code, and was not built.

## The stored format

| option | verdict |
|---|---|
| AES-CTR, which keeps every offset | Not authenticated. The blocks' CRC is no MAC. |
| A frame version with a tag after each 64 KiB block | Changes the store, scrub, compaction, fragments and slices. A range of 256 B would fetch and open 64 KiB. |
| Tags in the record | 16 B for each block makes the row of a 5 GiB part 1.3 MB. |
| **Chunks of 4,080 B with a tag of 16 B, stored as ordinary bytes** | Chosen. No code below `object` decodes them. 4,096 divides the block size, so no chunk spans a block or a segment, and one chunk is still a slice. 0.39% more space. |

The price is two coordinate systems: records count plaintext, and segments count stored bytes. Three places outside the read path mixed them, and each would have failed only for large objects:
the pins of a download, the shard's trimming of an external layout, and the choice of the block that a leader returns. They now use `Part.GetStoredRange` and `Part.GetSegmentBounds`.
A plaintext range that is aligned to 64 KiB usually spans two blocks.

## Keys

| option | verdict |
|---|---|
| A random key for each part, wrapped by GCM under the master key | 68 B for each part. Random 96-bit nonces allow 2^32 wrappings for one key: five days at 10,000 PUT/s. |
| A key for each bucket, wrapped in its configuration | A rotation could then retire the old master key by one write for each bucket. But a forced recovery can lose a change of the configuration, and would lose with it every object written since, in all shards. The first PUT with the header would also have to close the bucket. |
| **HMAC-SHA256 of the write ID under the master key or the client's key** | Chosen. Nothing but a key ID is stored, in the record that needs it. |

`NewSealer` draws the write ID from `crypto/rand` and returns it with the cipher, so no caller can seal twice under one ID. A re-sent part and a repeated attempt get new IDs. A forwarded body that the gateway then stores itself is the same ciphertext.
Versions that share bytes share the parts' write IDs, so they need nothing more.

A rotation adds a key and rewrites nothing, so an old key stays in the file while its objects exist. Retiring one without copying needs a stored, re-wrapped key and a sweep over four tables. That is not built; the derived key can be wrapped later without touching the bytes.

## Which master key a node may use

Nodes register the IDs of their keys. The first idea was that each gateway takes the newest key that all nodes list. One node with a wrong file would then stop every encrypted write, and a wrong file on all nodes would be accepted, leaving objects under two files.
So the controller stores the ID in use, and replaces it only when every node has both keys. The `lost` line is the way out when the old one is gone.

## Cached buckets wrote plaintext

[bucket-configuration.md](bucket-configuration.md) makes shards refuse a write under an old configuration. That is too late here: a small body is on five disks before its commit is refused, and gateways cache buckets without a limit in time.
So the first PUT through each other gateway left plaintext of an object that was then acknowledged as encrypted. The mutant `store-plaintext-in-cached-bucket` shows it.

| option | verdict |
|---|---|
| Read the bucket before each write | A call for every PUT to an unencrypted bucket. |
| Trust a cached bucket for 2 s after a commit, and make PutBucketEncryption wait that long | A call for each PUT through an idle gateway. |
| **A counter in the cluster map, awaited like a new access key** | Chosen. After a change, each gateway confirms each cached bucket once. A gateway whose key lease has expired confirms before every write. Otherwise it costs two atomic loads. |

The lease uses clocks, so the refusal at the commit stays as the proof that no plaintext is ever referenced. A stream cannot be sent again, and gets a 503.

The first version checked the wrong lease. The announcement waits 1 s for a silent node, as a new key does, but the gateway trusted its map for the 4.5 s of a revocation. An independent test paused a gateway
across PutBucketEncryption, and found the plaintext of its next PUT in five to eight files. The gateway now uses the shorter lease (`TestReturningNodeWritesNoPlaintextUnderAMissedDefault`).
With stopped clocks no lease helps. Only a read before every PUT to a plain bucket would, so that is a documented limit.

## Smaller decisions

- An upload's ID has one more byte if it is encrypted, so a part of a plain upload still starts without a read.
- A plain upload takes no part under a new default. Encrypting only its later parts would give an object for which neither header is true.
- A restore keeps the version as it is. At first a default encrypted it, which turned one commit into a copy that `tyto restore` gives up after 30 s, and changed the ETag of a multipart object. It would not have removed the plaintext either, which the old version holds.
- The ETag of SSE-C is a MAC of the MD5. It is deterministic, which request IDs need.
- A retried conditional PUT reports the encryption of the attempt that succeeded, which may precede the default.
- A wrong SSE-C key gets 400, as ceph/s3-tests expects.

## Checks

- OpenTofu 1.11.5 with the AWS provider 6.46.0, a backend with `encrypt = true` and `use_lockfile`, and a bucket default: apply, an empty plan and destroy succeed. A marker in the state and in an object was in no file of the cluster; one in a plain object was in five.
- A third of the simulation's seeds encrypt two of their three buckets. The default is set before the faults begin, so only the tests of `object` and `node` cover its change.

## Cost

Nine nodes and the client shared four cores of a busy machine, with a new cluster on tmpfs for each run: `tyto bench --objects 10000 --connections 256 --rate max --duration 6s`, in the order plain, encrypted, encrypted, plain, plain, encrypted.

| | requests/s | server CPU, µs per request |
|---|---|---|
| plain | 12,043; 13,351; 12,237 | 241; 218; 231 |
| `--encrypt` | 11,757; 11,535; 13,558 | 248; 252; 216 |

The medians differ by 4% in rate and 7% in CPU, which is less than the spread of the runs. No answer was wrong. An earlier attempt with eight buckets in one cluster showed nothing, because its rate fell by half from the first to the last.
Sealing and opening together take 7 µs for 1 KiB and 25 µs for 16 KiB on that machine, with both key derivations, and allocate a copy of the bytes.

The extent writer hashes what it stores, in vector lanes beside the transfer. For ciphertext that is the wrong MD5, so an encrypted stream is hashed by scalar code in the goroutine that receives it.
One run of the workload `large` on the same cores showed no difference (467 and 478 MB/s read, 134 and 156 written). It should show in the speed of a single upload, which was not measured.
The first sealing reader had its own buffer of 64 KiB, which every stalled upload kept. It now seals in the writer's block, from the last chunk to the first.

On 24 cores of their own, nine nodes [lose 6% of their peak in new clusters and 12% in used ones](../measurements/default-path-with-features.md#temporary-credentials-and-encryption), for 8 and 14% more CPU per request.
That does not decide the target of 10%.

[A later entry](encryption-cost.md) lowers these costs, and replaces the sealing reader and the scalar MD5.
