# Blocks from leaders

## Problem

On 120 machines, 55 to 60% of the GETs made a second call, `extent.Read`, in series after their lookup. On 36 nodes it is 0.37 to 0.45 calls per request, a quarter of all
socket writes between nodes. The misses are compulsory: each gateway must get each block once, and sees only its share of the reads. A fifth of the GETs read a version that is seconds old.

A leader sees the misses of all gateways. It returned a block only to its own zone, and fetched a missing one while the whole batch waited. Extending *that* to all
zones had [lowered the peak by a quarter](read-rounds.md#the-number-of-shards-and-the-batches), because every first read then passed through the busiest node.

## Design

A leader returns a block of up to 16 KiB to any zone if it has it in memory, and never waits for one. At a block's second recent miss, it fetches the block in the background, 16 at most at once.
Its cache also has the [bodies that it stores](forwarded-bodies.md). A block that *n* gateways read costs min(*n*, 2) calls, plus one fill if *n* > 1, in place of *n*. A scan costs no fill.

## Measurements

All of `mixed`. No run had a wrong answer.

| setup | without | with |
|---|---|---|
| 18 nodes on four cores at 1,500/s, both clusters at the same time, 20,000 objects: extent reads per request, fills included | 0.36 | 0.15 |
| There: socket writes; CPU in µs | 5.75; 1,004 | 5.29; 968 |
| There: cross-zone bytes per client byte | 0.78 | 1.02 |
| N36 at 20,000/s, switched in three running clusters, against no block at all: CPU in µs | 839, 794, 795 | 808, 774, 783 |
| There: the peak in thousands/s; its socket writes | 57, 80, 84; 1.6 | 53, 80, 78; 1.4 |
| 36 machines at 9,000, 18,000 and 36,000/s, and at the peak: extent reads per request | 0.46, 0.44, 0.49, 0.38 | 0.24, 0.21, 0.28, 0.19 |
| There: packets per request | 19.7, 14.8, 10.6, 6.9 | 18.2, 13.3, 10.0, 5.8 |

The 36 machines ran `e64e8bd` and `8a3f92c` once each. The second also forwards bodies, so only its extent reads are due to this change alone.
On them the GET p50 fell by 8 to 26%, and the peak rose by 3%: the second call was a tenth of a GET's time, and the lookup is the rest.

**The price is cross-zone bytes**, 0.2 to 0.3 for each client byte. The main figure counts latency and packets, so this is the default, and `--prefer-local-blocks` turns it off.

## What failed

- **Counting misses in the existing table.** It has an entry for each 64 KiB of the cache, which a leader overwrites in about a second, so only the most popular blocks
  were filled. With that table (`b3f4119`, before leaders stored bodies), 36 nodes saved 4% of their socket writes and 2% of their CPU at 22,000/s, and the peak did not change.
  Short blocks now have a table of their own, sixteen times as large.
- **I expected a higher peak and a much shorter tail.** The peak is unchanged: the leader's copies cost about what the batched calls did, or so I infer. On 36 nodes, 0 to 0.8% of the extent reads took over 8 ms, against 6 to 21% of the lookups ([wake-ups](wake-ups.md#the-tail)).

## Not built

| option | why not |
|---|---|
| The leader tells a replica to push the block during the round | It hides one round trip, but keeps the replica in the request, and adds a write at the busiest node for each miss. [Forwarded lookups](forwarded-lookups.md) were similar, and lowered no p99. |
| Fetching a cached record's block beside its validation | A gateway that has the record nearly always has the block too, until its block cache is full. |
| Blocks above 16 KiB | They cost the leader about what the call costs a replica, and they delay the records behind them. |

Where the data that is read repeatedly exceeds the leaders' caches, the gain shrinks to the new versions. With four leaders of 256 MiB, half of the benchmark's objects fit.
