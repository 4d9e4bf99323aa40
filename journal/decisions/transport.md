# The transport

## Problem

Every PUT sends several messages and every uncached GET at least one. The estimates made before the design put a call over
multiplexed TLS at 11 µs for both ends with 64 in flight, and gRPC at 88 µs. A paused peer must neither block
a caller nor grow its memory.

## Design

[shared-connection.md](shared-connection.md) has since changed the connections, who writes, and when keepalives are sent.

A caller serializes its message straight into the connection's queue, and one goroutine per connection writes
whatever has gathered. Callers never write to the socket, since a full one would block them. One timer per
connection serves all timeouts. Three further mechanisms were each removed in turn:

- **Buffer under TLS.** `crypto/tls` makes a system call per 16 KiB record. A buffer below it makes one per batch.
- **Corking.** The listener's reader writes the replies to a batch of requests itself, just before it would wait.
- **Worker pool.** Blocking handlers run on reused goroutines.

`go test ./internal/rpc -bench Call -cpu 3`, in CPU microseconds per call for both ends. The range is over three
8-core EPYC virtual machines, with one run of each variant on each, in random order.

| response, calls in flight | all three | no buffer under TLS | no corking | no pool |
|---|---|---|---|---|
| 200 B, 1 | 85-103 | 87-114 | **106-124** | 95-106 |
| 200 B, 8 | 22-34 | 29-31 | 23-33 | 28-34 |
| 200 B, 64 | 7.5-11.7 | 7.4-11.1 | 6.6-9.1 | 9.4-10.2 |
| 200 B, 1, blocking handler | 103-128 | 104-129 | 91-122 | 121-150 |
| 200 B, 64, blocking handler | 18-24 | 17-23 | 21-23 | 18-23 |
| 4 KiB, 64 | 18-28 | 22-28 | 22-23 | 20-25 |
| 64 KiB, 16 | 122-182 | **223-234** | 131-163 | 153-183 |
| 4 MiB, 4 | 8,900-11,300 | 10,800-12,000 | 8,100-9,500 | 9,000-9,300 |

The buffer saves about 30% at 64 KiB, and corking about 15% with one call in flight. I expected corking and the pool
to matter most under load; there, neither shows above the noise. The benchmark's handler has a shallow stack, which
is the pool's worst case, so the pool stayed, unproven.

What does matter is the hand-off itself: a blocking handler doubles the cost of a small call (about 21 against
9 µs), and a lone call costs ten times a batched one. Hot paths therefore use inline handlers and batch above the
transport.

At 4 MiB, the profile was AES-GCM 37%, system calls 31%, copies 13% and zeroing the receive buffer 10%. Large
appends and reads have since got pooled receive buffers, which this benchmark does not use. Removing the copies
would take a record layer of our own instead of TLS, which was not tried.

## Failure detection without pings

Pinging every connection would cost each idle node work in proportion to the cluster's size. Instead the listener
acknowledges received bytes within a tick if it has sent nothing since, so only a connection in use carries
anything. A dialer that is uploading over a slow link still gets these, where its own ping would wait behind the
upload.

Callers avoid an unreachable peer, so no call would ever show that it is back. `IsReachable` therefore starts a
probe whenever it returns false, at most every 50 ms.
