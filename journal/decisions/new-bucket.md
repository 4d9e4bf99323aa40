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

The receiver now flushes first, as the voters of a split already did.
