# Deadlines without a timer per request

## Problem

Without a majority, a request must fail within 5 s. A 5 GiB upload from a slow client must not. And a cached GET,
most of the traffic, should not pay for a deadline that it never waits on.

## Requests without a streamed body

`context.WithTimeout` allocates a context and a timer for each request. Requests that start within the same 100 ms
now share one context, which expires 4.5 s after the first of them. The server's context cannot be canceled, so nothing
is lost; a caller with a cancelable context gets a child of its own. `TestCachedGetDoesNotAllocate` measures 0
allocations for a conditional GET under a lease. The cost of `WithTimeout` was not measured by itself.

All steps of a small PUT (resolve, append, commit) share the one deadline. A deadline per step would allow 13.5 s.

## Streamed bodies

The first version canceled a transfer that waited 4.5 s for the cluster at a stretch, and stopped the timer while it
waited for the client.

That was wrong for uploads. The `large` workload showed a median PUT of 3.1 s with only 18 connections, nearly all of it
queueing for the disks. Uploads share 48 MiB of buffers per node, so with enough of them the wait for one segment exceeds
4.5 s on a healthy cluster, and an upload is canceled after its earlier segments have used the disks. A simulated
cluster with slow disks and 50 uploads of 1 MiB reproduced it (`TestUploadsThatQueueForSlowDisksSucceed`).

| Option | Verdict |
|---|---|
| A longer timeout | Breaks the 5 s bound when the disks are gone. |
| Stop the timer while waiting for buffers | The same: with stalled disks, the buffers are never freed. |
| Count any large append of the node as progress | Chosen. A busy node waits, up to the writer's own 30 s, and a stalled one still fails in 4.5 s. |

## One read before a streamed upload

Frames name their owner by bucket ID, and a gateway's cached ID is stale after a bucket is deleted and created again. A
buffered body is simply written again. A streamed one cannot be, so it needs a proven ID first. Asking the root would make
every large PUT depend on the root's leader, so the gateway reads the key from its own shard instead.

That read could also refuse a failed `If-None-Match` before the transfer. It does not: a client that is still sending may
see a reset instead of the 412, and Delta Lake depends on that 412.

## Long copies

A copy sends nothing until it ends, so the client's own timeout is a total deadline. With disks slowed by 100 ms per
operation, a 100 MiB copy took 3.5 s. boto3 succeeded; pyarrow's `move` failed after three attempts and 11.8 s, because
the AWS SDK for C++ gives up on 3 s of silence. I had assumed that only boto3's 60 s mattered. At the disk's full speed,
every move above about 800 MB would have failed.

After one second of transfer, the server now sends status 200 and then white space, as S3 does. Three details keep the
status meaningful:

- The second counts from the start of the transfer, after the source, the bucket and the conditions have been checked. So
  404, 412 and the 503 of a lost majority still arrive as statuses.
- A later failure sends the error document and then aborts the connection. S3 completes such a response, and a client that
  reads only the status then deletes the source of its move.
- A failed write of white space cancels the copy, so an abandoned copy stops using the disks.

Periodic `100 Continue` responses would keep the real status, but not every client or proxy accepts several. I did not
build that.
