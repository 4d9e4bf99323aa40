# Several appends in flight on one extent

**Not in the product.** Commit `99fb826` has the code that this entry describes. It was reverted because it
[lowered no p99 on 120 machines](read-designs.md#120-machines).

## Problem

On 120 machines a gateway takes about 190 small PUTs a second, and its lane made about 30 appends a second: it had one in
flight, and waited for the slowest of four replicas. A PUT therefore queued for a large part of one append before its own began.
The median round trip there is 3 to 6 ms with a p99 of 11 to 40 ms, and a sync takes under 1 ms. Packets are the scarce resource,
and an append costs about 24, so one append for each PUT is too many.

## Design

**A state machine and a driver.** `window.go` holds the unacknowledged batches and does no I/O. A hedge sends all of them to a
standby, and no new batch starts until one extent has made the oldest durable. That extent keeps the window. Letting each batch
pick its own winner would leave dead ranges inside extents, which the sample and the fifth copy would have to know about. A lane
that should leave its extent first empties its window, which costs one append latency.

**Pacing.** An empty window sends at once, so the linger is gone. A busy one starts `appendsPerLatency` appends in its mean latency, at
least `minAppendInterval` apart.

**Replicas write in order, and share syncs.** An append says how many bytes before it are in flight. So a replica can tell an early
append, which waits, from a rollback, which it reports at once. Appends that arrive during a sync share the next one. Otherwise a disk-bound
lane would queue three syncs, since its pace follows its latency. That is reasoned; only the sharing is tested.

**The window keeps the size limit of one append,** 4 MiB + 128 KiB, so the bound on a torn end is the same in both protocol versions. The seal
now records every frame that can be in the window, not just those of the last append, and the writer limits their keys to the 64 KiB that a row stores.
Before, a batch with more than that was not recorded at all. While any node has protocol version 1, one append is in flight. One segment of a large body can
fill the window, so those lanes stay at one append each. A larger window was not built.

**The fifth copy is unchanged.** It goes to the gateway's own disk if that has space, every 200 ms or 1 MiB, so further appends add no message to it.

## Measurement

`go test ./internal/extent/writer -run Pacing -v -pacing-duration 40s -pacing-seed N` runs in virtual time. One gateway writes 4 KiB objects at Poisson
arrivals. Each direction of each link draws a log-normal delay every 10 ms and keeps its order, and a write with its sync takes 0.8 ms. The latency is that of
storing the bytes, without the commit. Figures are medians of seeds 1 to 3, and counts are for 40 s. The variants differ in constants of `window.go`.

Round trip p50 3.0 ms, p99 13 ms:

| writes/s | lane | appends/s | appends per write | p50, ms | p99, ms | worst p99 | hedges | extents used |
|---|---|---|---|---|---|---|---|---|
| 190 | one in flight (`aea4229`) | 122 | 0.64 | 8.9 | 24 | 25 | 1 | 3 |
| 190 | 2 per latency | 161 | 0.85 | 7.4 | 20 | 20 | 0 | 2 |
| 190 | **3 per latency** | 174 | 0.92 | 7.0 | 20 | 21 | 0 | 2 |
| 190 | 4 per latency | 178 | 0.94 | 6.8 | 20 | 20 | 0 | 2 |
| 190 | no pacing | 190 | 1.00 | 6.4 | 19 | 21 | 0 | 2 |
| 190 | 3, earlier hedge delay | 174 | 0.92 | 7.0 | 20 | 21 | 1 | 3 |
| 330 | one in flight (`aea4229`) | 145 | 0.44 | 9.4 | 24 | 25 | 0 | 2 |
| 330 | 2 per latency | 223 | 0.68 | 7.9 | 20 | 22 | 0 | 2 |
| 330 | **3 per latency** | 265 | 0.80 | 7.3 | 20 | 21 | 0 | 2 |
| 330 | 4 per latency | 281 | 0.85 | 7.0 | 20 | 20 | 0 | 2 |
| 330 | no pacing | 330 | 1.00 | 6.5 | 20 | 21 | 0 | 2 |
| 330 | 3, earlier hedge delay | 269 | 0.81 | 7.1 | 19 | 20 | 0 | 2 |

Round trip p50 5.6 ms, p99 38 ms:

| writes/s | lane | appends/s | appends per write | p50, ms | p99, ms | worst p99 | hedges | extents used |
|---|---|---|---|---|---|---|---|---|
| 190 | one in flight (`aea4229`) | 68 | 0.36 | 20.2 | 78 | 82 | 12 | 16 |
| 190 | 2 per latency | 107 | 0.56 | 18.1 | 74 | 76 | 3 | 7 |
| 190 | **3 per latency** | 132 | 0.69 | 16.8 | 79 | 88 | 3 | 8 |
| 190 | 4 per latency | 147 | 0.78 | 16.5 | 75 | 87 | 4 | 6 |
| 190 | no pacing | 189 | 1.00 | 14.8 | 70 | 72 | 2 | 7 |
| 190 | 3, earlier hedge delay | 133 | 0.70 | 16.9 | 70 | 73 | 11 | 15 |
| 330 | one in flight (`aea4229`) | 71 | 0.21 | 21.3 | 79 | 83 | 14 | 19 |
| 330 | 2 per latency | 114 | 0.34 | 19.4 | 77 | 91 | 4 | 8 |
| 330 | **3 per latency** | 157 | 0.47 | 17.9 | 80 | 92 | 5 | 8 |
| 330 | 4 per latency | 188 | 0.57 | 17.4 | 72 | 96 | 2 | 5 |
| 330 | no pacing | 330 | 1.00 | 15.8 | 76 | 86 | 4 | 8 |
| 330 | 3, earlier hedge delay | 161 | 0.49 | 17.3 | 72 | 82 | 13 | 16 |

Without pacing no write queues, so the distance from that row is the cost of queueing. Three appends per latency remove about two thirds of it, for
1.4 to 2.2 times the appends. Four gain under 1 ms more.

## Wrong guesses and limits

- **The window was expected to lower p99 on the loaded network. It does not.** A connection keeps its order, and so does the extent, so a stall
  of one of four links delays every append behind it. Only a hedge or a different acknowledgment rule avoids that.
- **Most hedges under jitter were spurious.** The delay was 20 ms plus three times the mean latency. It now adds eight times the mean excess over that
  mean, which is near 0 on a steady network. That removes about two thirds of the hedges and half of the extents, and adds 8 to 9 ms to p99 on the loaded network.
- **One stall is several late appends.** It would count against its disk once for each, and its end would find the next append overdue. So only appends that do not
  overlap rate a disk, and each acknowledgment restarts the hedge delay.
- The model's lane with one append in flight makes 70 appends a second, not the 30 of real machines, so real appends are slower than these. Its
  delays do not grow with the packets, and it has no CPU cost. So it shows the gain of further appends, and their cost only as a count.
- The effect of removing the linger on one machine's CPU was not measured.
