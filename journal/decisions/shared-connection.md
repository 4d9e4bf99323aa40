# One connection for a pair of nodes

## Problem

On separate machines whose traffic passes through tunnels, packets per second set the latency. On 60 machines under `mixed`, a node
sent about 5,400 RPC data segments and 1,650 pure ACKs a second. A pair of nodes had up to six connections for small messages,
each with 5 to 30 messages a second, so little traffic could carry an ACK or replace a keepalive.

## Design

Control, metadata and data share one connection in both directions. Each class keeps its own client and server, with their queue,
mutex and limits; the connection only multiplexes their byte streams in pieces of 16 KiB. So a client can be attached to
another connection until its first byte is sent, which handles both simultaneous dials and a peer that turns out to speak `tyto/1`.
`tyto/2` was not released yet, so it was extended instead of renamed.

Three parts of the obvious design were wrong:

- **"Any traffic proves liveness."** In a one-way partition, the peer's requests keep arriving. A piece therefore says whether
  its sender has received a request since its previous piece (failpoint `request-proves-liveness`).
- **Keepalives for a held call.** They would hide such a partition from all three classes. The caller pings instead.
- **The reader writes its batch of replies.** With requests in both directions, both readers could wait for room in the socket.
  The reader now makes one non-blocking write. The same function lets `Call` and blocking handlers write directly.

## Counts

30 processes in their own network namespace (loopback MTU 60,000), disks in memory, on a 32-core machine that was busy with other work:

```sh
scripts/bench-compare.py --nodes 30 --runs 1 --data-directory /dev/shm "bin/tyto --cache-size 8MiB" \
  -- --rate 5000 --objects 15000 --sizes small --duration 14s --warmup 1s --read-back=false
```

The figures are segments sent on RPC sockets per S3 request, from `ss -ti` over about 7 s of the step. At 5,000 requests/s,
a node sends each peer about 35 data segments a second. The variants were temporary switches in the first shared build.
Data segments vary by 7% between runs of one build, so only the ACKs separate the variants.

| 5,000 requests/s | runs | data segments | pure ACKs | voluntary context switches |
|---|---|---|---|---|
| Before | 3 | 5.81-6.20 | 1.88-2.02 | 30.2-30.9 (2 runs) |
| Dedicated connections, keepalive after 200 ms, direct writes | 1 | 6.26 | 2.03 | |
| Shared | 4 | 5.54-5.95 | 1.32-1.37 | 28.0-30.1 (3 runs) |
| Shared, keepalive after 100 ms as before | 1 | 5.93 | 1.40 | |
| Shared, only the reader writes directly | 3 | 5.87-5.96 | 1.34-1.36 | 30.4-31.8 |
| Shared, every sender writes directly | 3 | 5.83-5.97 | 1.37-1.38 | 28.3-30.1 |
| Shared, `TCP_QUICKACK` cleared every 100 ms | 3 | 5.87-6.03 | 1.20-1.22 | 30.7-31.4 (2 runs) |
| Shared, cleared before every read | 1 | 5.93 | 1.08 | |
| Shared, both | 3 | 5.75-5.80 | 1.07-1.09 | 29.5-30.2 |
| **Kept:** shared, cleared after each wait | 3 | 5.30-5.74 | 1.10-1.11 | 28.1-30.6 |

| 1,500 requests/s, alternating | runs | data segments | pure ACKs | voluntary context switches |
|---|---|---|---|---|
| Before | 3 | 9.07-9.23 | 4.11-4.17 | 65-71 |
| Kept | 3 | 8.05-8.31 | 2.14-2.22 | 62-63 |

By medians, RPC segments fell by 15% at 5,000 requests/s and by 22% at 1,500. RPC sockets fell from about 3,950 to 870.

- I expected the pure ACKs to come from the delayed-ACK timer. It accounted for only 0.28 of 1.9 (`DelayedACKs`), and
  for 0.45 of the remaining 1.1. The rest are probably the ACKs that Linux sends for every second small segment without a response.
- Direct writes save about 4% of the context switches. Extending them to `Go` and `Send` gained nothing beyond the noise, and
  would put system calls into the Raft loop and under callers' mutexes.
- TCP keepalive probes were 0.02 to 0.14 per request, and vanished with the idle connections, so their setting is unchanged.
- Tail loss probes were at most 0.001 per request. Loopback says little about them on a real network.
- Cancel frames were neither counted nor changed.
- What remains is one segment for nearly every message. Per request, there were 1.4 Raft envelopes, and 0.55 lookups, 0.54 witness
  probes, 0.44 reads, 0.40 appends and 0.10 commits with their responses. Only fewer messages can reduce those.

## Cost on nine nodes

One reader now serves a pair of nodes. `mixed` small on a 32-core EPYC virtual machine with nothing else on it, three alternating runs,
steps of 8 s in memory and 10 s on disk:

| | before | after |
|---|---|---|
| Disks in memory: peak requests/s | 91,500 (with one shard fewer), 126,900, 121,800 | 122,000, 121,900, 127,300 |
| CPU µs per request at the peak | 238, 171, 179 | 176, 177, 169 |
| GET p99 in ms at 50,000/s | 8.5, 7.1, 6.9 | 7.3, 6.6, 6.5 |
| Packets per request at 50,000/s | 7.7, 8.3, 8.4 | 8.4, 8.6, 8.7 |
| On disk: peak requests/s | 39,500, 57,300, 67,400 | 74,900, 65,400, 85,200 |
| GET p99 in ms at 50,000/s | 1,065, 54, 8.6 | 15, 301, 481 |

The peak is unchanged, and dense connections save no packets. The runs on disk used the variant with the 100 ms timer, and their
virtual CPUs waited 21 to 184 s for the host in each run, so they support no conclusion.

## A failure of the promise test

`TestPromises` with seed 1 failed in both runs with this change, and in one of two runs without it. Each time, a scrub kept reporting
damaged replicas that no row lists, because no replica verifies one of their frames. The failure therefore predates the
change; whether the change makes it more frequent is unknown.

## A fault found in review

When even an error response exceeded the queue's limit, the server closed only its channel. The connection stayed open with a
channel that would never respond again. The server now closes the connection, as it did before channels existed.
`TestOverflowOfErrorResponsesClosesTheConnection` failed without that.
