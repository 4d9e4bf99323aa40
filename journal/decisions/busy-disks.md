# Downloads on saturated disks, and clients that stall

## Problem

On disks of 5 MB/s, a tester got 22 of a possible 120 MB/s, and 16 of 78 downloads failed. In virtual time, clients on all nine nodes read one object for 20 s, and got 17 to 26% of its disks' rate:
a fifth, which is one over the number of replicas. The hedge delay was capped at 500 ms. Once the queues were longer, every read went to all five replicas, and a store served a read whether
or not its reader still waited. Three more things lengthened the queues:

- Each download read 3 MiB ahead, which gains nothing on a saturated disk.
- A disk shared its time between eight transfers, so all eight finished late.
- After 4.5 s without a chunk, a download dropped its fetches and sent new ones.

## Options

| Option | Verdict |
|---|---|
| A budget of hedges, as in gRPC | Not built. A paused zone needs a hedge for every read at once, and under overload hedges often win, so a refund for winners bounds nothing. |
| Cancel the losers | Not built. Two disks with equal queues start a read at about the same time, and inline handlers have no cancellation. |
| The store estimates its queue and refuses | Not built. The estimate is wrong just after a disk has become slow. |
| **The read carries a queue timeout** | Chosen. The store returns a read that has not reached the device in time. It needs no estimate, and an old node ignores the field. |

A busy disk then answers, and only a silent one causes a hedge. A large read waits in one queue at a time, and moves on with a timeout of half its age, so old reads win. A hedge gets an eighth
of its age, so only a much idler disk serves it. A small read's first attempt has no timeout, and costs no timer.

| Disks, clients, read | Share of the disks' rate before | After |
|---|---|---|
| 5 MB/s, 16, 8 MiB | 18% | 70% |
| 2 MB/s, 16, 8 MiB | 17% | 63% |
| 1 MB/s, 16, 8 MiB | 24% | 59% |
| 5 MB/s, 64, 8 MiB | 26% | 85% |
| 5 MB/s, 300, 8 MiB | 25% | 92% |
| 2 MB/s, 300, 128 KiB | 20% | 76% |

Each is one run, with the timeout, the turn that a transfer keeps, and no read-ahead above 400 ms. Sixteen clients without read-ahead cannot keep ten disks busy, which is most of what the first rows lack.
Waits over 4.5 s remain where the demand makes them inevitable, so a download now waits as long as its node's fetches succeed, as an upload does.

At first a refused hedge was repeated at once, and a small read on saturated disks cost so many messages that its test took four times the CPU. The next hedge now waits for half of the read's age.

Nine real processes with 18 disks of 5 MB/s, and 48 connections that read objects of 8 MiB for 12 s, one run each:

| | MB/s, of 90 | Failed downloads |
|---|---|---|
| `e64e8bd` | 9.8 | 42 |
| After | 72.0 | 0 |

Reads of fragments have [their own bound](../reviews/erasure-coding.md) on hedges. They got [a queue timeout](cold-reads.md) later.

## Clients that stall

Stalled downloads and as many stalled uploads, of one access key, on one node with `--memory-limit 256MiB`. Cells are the peak resident memory in MiB without the executable's 27, in one run each.

| Build | 750 of each | 3,000 of each |
|---|---|---|
| Before | 371 | |
| A stalled download is suspended, and the small fetches have a budget | 243 | 393 |
| The limit also bounds the requests in progress, to 819 reads and 819 writes | | 358 |
| A refused upload frees its input buffer before it lingers | | 313, 341 |
| 682 of each, half of that budget, and `TCP_NOTSENT_LOWAT` | 232 | 245 |

The check of the live heap could not do this: it sees a burst only after the next collection. Without `TCP_NOTSENT_LOWAT`, each stalled client was first sent 4 MB, and a new GET of 16 MiB waited 20 to 30 s behind them instead of 8.

A stalled download held 128 KiB outside every budget, and the first sixteen held the whole read budget, for up to 16 minutes. Fetched bytes can be fetched again, so a write that makes no progress for a second now
suspends its body. It keeps one record of 16 KiB and its pins. My first version unpinned an extent only at the next fetch, which a test of package `node` caught. TLS cannot continue after a timeout, so the layer beneath it keeps the rest of that record.

A reader that takes 4 KiB a second looks exactly like one that reads nothing, until its window reopens. So the 16 minutes stay, but for at most 256 connections. The others get 30 s, as in release 0.3.
