# Review of the data path

A model that wrote none of the code read `extent`, `repair`, `compaction`, `disk` (without its in-memory
file system), `object`, `httpserver`, `sigv4` and `s3` line by line, against I9 to I12. It checked the
semantics of fsync and O_DIRECT, RFC 9112 and the S3 API from its own knowledge, without opening those
documents. Each fault below has a test that failed before the fix. No fix was benchmarked.

## Faults fixed

### An acknowledged write into a deleted standby was lost (I12)

After a minute without its writer, repair seals a standby extent at length 0. Compaction fences the shards
of an extent's frames, so for an empty extent it fenced none. It then deleted the row and the fences on the
disks. A writer keeps standbys for three minutes, so a gateway that returned from a pause or a partition
within that time appended at offset 0, committed and answered 200. Scrub would then remove the replicas as
orphans. An extent with bytes is safe: an append beyond offset 0 finds no file, and a commit finds the fence.

| Option | Verdict |
|---|---|
| Fence every shard for an empty extent | One command for each shard and standby. |
| Check the row at the first append | A table read on the write path, and a pause can still follow it. |
| Keep the row, and so the fences, until the writer's five-minute lease has ended | Chosen. It holds no data. |

Such rows no longer count as replicas of a draining node, or decommissioning would wait for them.
Test: `TestI12ReturningGatewayDoesNotWriteIntoAReclaimedStandby`.

### Sealing cut off acknowledged objects behind a damaged block (I10)

A block that failed on all four write replicas within the last 4 MiB counted as a torn write. The test's
extent of two acknowledged objects was sealed at length 0, so compaction would have deleted the intact one
too. The fifth copy receives only acknowledged bytes, so its length now bounds what can be torn.
Test: `TestAcknowledgedBlockLostEverywhereIsNotTakenForATornWrite`.

### Repair stopped at a unit that every replica had lost

It also retried the first incomplete replica forever, and never reached the others. Now it copies the unit
unverified, searches byte by byte for the next header if a header is lost, and continues with the other
replicas. Such a copy stays incomplete in the table, so it never justifies a drop. Nothing is skipped while
the destination's own file is unreadable, since that could hold the only intact copy.
Test: `TestRepairContinuesBeyondAUnitLostEverywhere`.

### A shard without a majority used up the gateway's admission

Each request waited 4.5 s and held a slot, a share of the request limit and a body buffer. Releasing only the
slot would have left the other two. The router now refuses a commit or an uncached read at once when its shard
has served nothing for 2 s and 64 calls already wait. At 333 requests a second in virtual time, the waiting
requests fell from 1,500 to at most 64. The costs: a failover that takes over 2 s now refuses the excess, and
a refused small PUT has already written its bytes, which become garbage.
Test: `TestShardWithoutAMajorityHoldsFewRequests`. It covers the metadata client, not the S3 gate above it.

### A half-close that arrived with a request kept the connection for five minutes

Both share one edge-triggered notification. A second read after every response would cost a system call for
each request. Instead an idle connection reads once more after one to two seconds, so a busy connection
modifies its timer once a second. Test: `TestHalfCloseThatArrivesWithARequestEndsTheConnection`.

### Splitting a signed header changed the source of a copy

SigV4 joins repeated headers with commas, but the handler used the first. The holder of a presigned copy of
`secret,public` could copy `secret`. Test: `TestSplittingASignedHeaderDoesNotChangeTheCopySource`.

### GETs of a shard without a majority were not refused early

The route counted a batch of validations as one waiting call. It now counts each read too, and the rule above
applies. The waiting GETs fell from 1,500 to at most 64. Test: `TestShardWithoutAMajorityHoldsFewLookups`.

### Slow bodies held memory that other requests needed

1,024 stalled PUTs of 256 KiB, or 64 stalled XML bodies, reserved the whole buffer budget. Growing each buffer
as bytes arrive would not help against a PUT that stalls near its end, so a PUT that finds no room is streamed.
XML cannot be verified in a stream before it is decoded, so it has growing buffers and a budget of its own.
Test: `TestStalledBodiesDoNotBlockOtherRequests`.

A large upload that stalled after one block held 1 MiB of the extent writer's 48 MiB for a second. Behind 1,024
of them, a healthy upload waited 21 s in virtual time; now it waits under 1 s. A segment that is still filling
after 25 ms moves its reservation to a budget that nobody waits for. Sending it at that point would be simpler,
but would cut every moderately slow upload into tiny segments. Test: `TestStalledBodiesDoNotBlockOtherUploads`.
By reading, slow downloads block nobody: a stream that finds no read budget fetches two blocks at a time.

### An XML body decoded to many times its size

One pass over the bytes now bounds elements, namespace declarations and the length of a tag before decoding.
Counting tokens would miss attributes, which `encoding/xml` allocates before it returns the token.
Test: `TestOversizedDocumentStructureIsRefusedBeforeDecoding`.

## Faults not fixed

These come from reading; none has a test.

- Requests to a shard without a majority are refused only after 2 s. Above about 8,000 a second on one
  node, those first seconds fill its limit of 16,384 reads or writes until they time out.
- 16,384 slow uploads fill a node's limit of writes. 64 XML bodies that each stall after more than 2 MiB
  cause SlowDown for its other XML bodies over 16 KiB. Both need a writable grant.
- An extent with a unit lost everywhere is never compacted, and is read again 30 s after each attempt.
- If a writer dies before the fifth copy has its last batches, and all four write replicas lose the same
  block of them, that is still taken for a torn write. This was fixed later; see `known-faults.md`.

## Checked and found sound

| Area | What was checked |
|---|---|
| Appends | Batches are padded to 4 KiB, so no acknowledged sector is rewritten. fdatasync precedes every acknowledgment, and a directory sync the first. A failed fsync fails the disk for good. No hole can form. A hedged extent is retired, and the batch is stamped again for the fifth copy. |
| Repair | A fence is durable before its length is read. Restore syncs the file and its name before the row changes. Every row change is a compare-and-set. A delete reads the row while it has exclusive access. |
| Compaction | Fence before check, move before delete, row before replicas. Any unverified byte stops the scan. |
| Buffers | Upload blocks return to their pool only after success. Cached blocks alias no released response. Transient requests are not retained. Small bodies are copied before the HTTP buffer is reused. |
| Reads | Every block is verified against its write ID and index, also from memory. A moved object is resolved again only to the same write ID. A failed stream closes the connection. |
| Bodies | A commit follows only a clean `io.EOF`, after length, SHA-256, chunk signatures, trailers, MD5 and checksum have matched. |
| HTTP framing | Bare LF, bare CR, NUL, folded lines, space before a colon, a repeated or signed Content-Length, other transfer codings and chunked HTTP/1.0 are refused. Both kinds of length end the connection. An unread body is discarded or ends it. Control characters cannot enter a response header. |
| Authentication | Every operation is routed after verification. Unsigned `x-amz-*` headers are refused. Both accepted path encodings decode to one key. Copy sources, listing prefixes and each key of DeleteObjects need a grant. |
