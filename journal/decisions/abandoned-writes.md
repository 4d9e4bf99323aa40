# Abandoned writes: probe the connection instead of judging its age

**Problem.** A client gives up on a write, writes the key again through another node, and the first write commits afterwards.
[The first fix](../bugs/abandoned-write-after-pause.md) polled the socket before each commit. TCP does not distinguish a close from a half-close,
so a FIN counted only once the signature was 2 s old. That was wrong in both directions: with a timeout of 100 ms a resumed node still applied the abandoned write,
and a half-closed client with a presigned URL got 503. [Over TLS](../bugs/abandoned-write-over-tls.md), any record of up to 128 bytes counted as `close_notify`, also a KeyUpdate or an empty line.

**Decision.** A commit is sent only if a poll immediately before it shows no FIN, or if the client has just accepted data.

| State of the socket | Action |
|---|---|
| No event | Commit. This costs one `poll`, outside the mutex of the shard's queue, and no goroutine |
| Reset | Cancel |
| FIN, without TLS | Send three bytes of the response, 250 ms apart. Commit if all are acknowledged (`SIOCOUTQ` is 0) and no reset has come |
| FIN or `close_notify`, with TLS | Cancel. asyncio acknowledges and discards data while it waits for the answer to its `close_notify`, so a probe proves nothing |
| Other input, with TLS | Decrypt up to 32 KiB into a read-ahead buffer, and poll again |

The bytes are those of `HTTP/1.1 `, with which every response starts, or leading zeros of the next chunk's size once a long copy has begun its response.
The nine bytes allow three probes. A half-closed client sends nothing when it closes later, so a probe is valid for only 100 ms, and the write gets 503 when none is left.
The queue that all writes to a shard share never waits: it returns a doubtful command to its own goroutine, which probes and sends it alone.

| Option | Why not |
|---|---|
| Every FIN is a close, as in nginx and `net/http` | The simplest, and as safe. But RFC 9112, 9.6 allows a half-close, and 0.3 served it |
| One probe, without pauses | The first design. A TCP proxy forwards a close as a half-close and acknowledges the probe itself. A simple one notices its client's reset only with the second write, and answers the third with its own. Without the pauses, this fix would have lost what the 2 s rule gave behind a load balancer |
| `100 Continue` as the probe | Unlimited, but the small clients that half-close are those that do not parse it |
| A goroutine that reads each connection | It costs every write, and races with the commit after a pause |

**Cost.** A half-closed write takes 0.5 s longer. Over TLS it gets 503, where 0.3 served it within 2 s of its signature. Throughput was not measured;
a healthy write has one `poll` more than in 0.3, which polled only for old signatures.

## What no server can prevent

Suppose the client closes just after the last poll, or its FIN is delayed or lost, or a proxy hides it. Take two runs. In the first, client A has given up on W1, and then sends W2.
In the second, A still waits for W1, and another process with the same access key sends W2. Until the close arrives, every node has received the same bytes at the same times in both runs.
In the second, the order W2, W1 is correct, and W1 must be able to commit, or else no write could ever follow a concurrent one. So it can commit in the first.
The same holds for a commit that is on its way to the leader or in its log: the gateway learns of the close only after the send, and its withdrawal can be overtaken like the FIN.

Asking the client once more only moves the last poll. Ordering writes by the signature's time would need synchronized clocks in all clients, has a resolution of one second,
and would refuse a presigned URL. Only an order among a client's own requests closes the gap, and in S3 that is `If-Match`.
A write without a response is therefore concurrent with all later ones, which is also how linearizability treats it.

**Tests.** `TestResumedGatewayDropsTheWritesOfDisconnectedClients` now also abandons writes after 100 ms, and failed on the earlier code.
`TestProbeDistinguishesACloseFromAHalfClose` (also through a proxy), `TestKeyUpdateAfterARequestIsNoClose`, `TestVerificationOfACallerDelaysOnlyItsOwnCommit`.
