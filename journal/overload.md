# Shedding overload

## Problem

At three times its peak rate the cluster should answer 503 SlowDown, keep 80% of its throughput and hold
no election. Two other requirements pull against that. A failover stalls requests for up to 1.5 s and must
cause no error, although it looks like overload to a counter. And slow clients, or a shard without a
majority, must not keep other requests out.

HTTP/1.1 has one request in flight per connection, so with few connections the excess queues in the client
and the server never sees it. `scripts/bench-overload.sh` therefore uses 18,000 connections.

## Options

1. **A fixed limit on requests in progress.** A low one refuses requests in every failover. A high one
   (16,384 is kept, to bound memory) is never reached.
2. **Refusing at once.** Not built. A refusal costs about 20 µs of a request's 110, so with two refusals per
   served request a client without backoff would leave about half of the throughput.
3. **Scheduler delay as the signal.** Not built: it does not see a saturated disk or shard leader.
4. **Slots that are enforced only after two seconds of excess demand** (chosen), with a queue that turns
   last-in, first-out when it is behind. A request is refused after 400 ms in the queue, which limits
   refusals to 2.5 a second per connection. A slot expires, so stalled requests do not hold it.

`admission_test.go` runs each case in virtual time, and fails without the delay, the expiry or the order.

## Measurements

`mixed` small, nine nodes on 24 cores of an otherwise idle machine, three alternating runs, on `f90f67c`:

| | peak (2,048 connections) | served at 3× (18,000) | SlowDown | elections |
|---|---|---|---|---|
| no slots | 84k, 151k, 152k | 106k, 100k, 98k | 0 | 0 |
| slots that expire after 125 to 250 ms | 136k, 141k, 152k | 77k, 97k, 96k | 0 | 0 |

(The host took much CPU from the first run.) **The first version did nothing.** Throughput fell to about 65%
with or without it, and three of the six runs had 4 to 23 timeouts. One run at each connection count, with
450,000 requests a second offered, showed why:

| connections | served | GETs in progress per node | PUTs in progress per node |
|---|---|---|---|
| 2,048 | 146k | 100 | 105 |
| 8,000 | 180k | 365 | 360 |
| 18,000 | 106k (12% host steal) | 700 | 1,500 |

The 512 slots are near the best concurrency, but at 1,500 a PUT took over a second. Every slot expired long
before its request ended, so expiry admitted 2,700 PUTs a second to a node that completed 1,100. A slot's
lifetime has to exceed the latency with all slots in use. Writes now hold theirs for one to two seconds,
and streamed uploads and long copies give theirs up at once.

That version has been measured only on a machine that other work was saturating, with `GOMAXPROCS=2` and
`--cache-size 256MiB`, for 5 s a step. The figures show the mechanism, not the capacity:

| connections | peak | served at 3× | SlowDown | other errors | elections | resident, nine nodes |
|---|---|---|---|---|---|---|
| 12,000 | 99k | 126k | 1,978 | 0 | 0 | 4.2 to 5.7 GiB |
| 18,000 | 97k | 86k | 114,692 | 0 | 0 | 4.1 to 6.1 GiB |
| 18,000 | 102k | 102k | 105,119 | 0 | 0 | 4.3 to 6.2 GiB |

## Limits

- A cache hit never waits, so a load of nothing but hits queues in Go's scheduler, ahead of the slots. It
  is slowed down, not refused.
- Writes to a shard without a majority would fill 512 slots at about 340 a second, so the metadata client
  refuses most of them at once; see [the review](review-data-path.md).
- Most of the offered excess stayed in the generator, as unsent requests.
