# Spreading a new bucket

## Problem

On 120 machines, [3 million PUTs into a new bucket](../measurements/where-the-time-goes.md) took 30 s against a limit of 6 s, before and after [splits into eight parts](load-levelling.md).
A split moves no data, so **all parts have the nine voters of their parent**, and those nine apply every write. The code gives this timeline for 72 shards:

| step | time | why |
|---|---|---|
| The first split | 3 s | One interval was discarded, and two more must agree on the keys |
| The parts report a load | 2 s | The same discarded interval |
| Eight voters of a part move | 10 s | One move for each plan of 1.2 s, although a move takes about 0.2 s |
| All 576 moves | 12 s or more | 60 moves for each plan |

The keys are unknown when a bucket is created, so it cannot be split in advance.

## Changes

| change | effect |
|---|---|
| A hot shard of up to 32 MiB gets all its voter moves and a final leader move in one action | 24 parts on 120 nodes are level after two plans (`TestPartsOfAHotShardSpreadOver120NodesInTwoPlans`) |
| The weights include the steps that are still to come | Otherwise the next plan sends other shards to the same nodes |
| An interval ends after 0.5 s at twice the split load, and for the first measurement of a hot shard | The first split after 1 s, and the parts' loads after 0.75 s |

Shorter samples were rejected: keys that start with the current second would look stationary, and split eight ways every second.

On 27 processes with four shared cores, a closed loop of PUTs and a split load of 1,300, the bucket split into eight parts. Their 36 voter moves ended within 3.7 s of that, each after 0.1 to 0.3 s (one run).

## A move stalled the other shards of its target

Faster moves raised the question of what a move costs its target. A snapshot is one Pebble ingestion, whose file spans the key space and so overlaps the memtable. Pebble flushes that first, **and every later commit waits**.
So all shards of the target applied nothing during a flush of up to 32 MiB, including those that it leads. Virtual time cannot show this, since a flush costs only CPU there.

| A database with the store's memtable settings and 100,000 unflushed rows, on four busy cores | slowest concurrent write, three runs |
|---|---|
| Ingestion | 133, 1,230 and 1,517 ms |
| A flush, which blocks nobody, and then the ingestion | 1, 3 and 9 ms |

The receiver now flushes first, as the voters of a split already did. [It has since stopped needing the flush](pauses-of-shard-changes.md#stalls-of-a-whole-store).

## How many shards a load gets

The lowest split load was [tuned on one machine](read-rounds.md#the-number-of-shards-and-the-batches), where all nodes share the cores and each shard's messages only cost. 36 separate machines disagree (`c46e206`, `mixed`, one run each; p99 of GET and PUT in ms):

| split load | shards | 18,000/s | 36,000/s | 72,000/s | peak, /s | packets per request at 36,000/s; the busiest machine over the mean |
|---|---|---|---|---|---|---|
| 20,000, the former default | 13 to 19 | 68, 115 | 279, 315 (a stall) | 87, 350 | 132,700 | 10.9; 2.7 |
| **6,000** | 30 to 55 | 42, 60 | 65, 88 | 60, 117 | 138,000 | 17.3; 1.4 |
| 2,500 | 56 to 130 | 44, 64 | 37, 59 | 56, 100 | 129,500 | 21.6; 1.4 |

The first row's PUTs also met [the backlog of a leader's appends](forwarded-bodies.md#what-failed). 6,000 gives about one led shard for each machine, and most of the gain. It is now the minimum on 36 nodes, unless all have the same host in their
addresses. A signal that leaders observe, such as their peers' round trips, would need no such rule. But it also rises when shared cores are saturated, where more shards make things worse. Containers on one machine count as separate.

## What is not shown

On 36 machines, 900,000 objects took 14 and 12 s with the faster moves (`8a3f92c`), against 16 s with `e64e8bd` and 12 s with release 0.3. That is no clear gain, but the split load there was still 20,000, which left too few shards to spread.
The lower split load and the 120 machines of the problem were not measured with these changes. A move still waits for about two heartbeats, so a shard's eight take 1.6 s; a round at each step of a move would shorten that.
