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
