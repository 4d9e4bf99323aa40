# Levelling the leaders by load

## Problem

On 120 nodes the busiest used ten times the mean CPU, and a new bucket took 60 to 90 s to spread. The code showed four causes.

| cause | change |
|---|---|
| The load meter counted only reads from storage. A validated read costs the leader the same message and round. | Every key that a leader answers counts. |
| The split load was absolute, 10,000 on 120 nodes, so 30,000 requests a second had three leaders. | It is twice the cluster's load per node, between a floor and the former value. |
| A split halved the shard, and each half needed three more intervals of 1 s. | One decision makes up to eight parts. |
| The planner counted hot shards, whatever their load, and moved one shard per six nodes in 1.2 s. | It levels their loads, the hottest first, and moves small shards three times as fast. |

## Results

These are single runs on 32 vCPUs, with disks in memory and `tyto bench --objects 50000 --connections 2304`. The steps follow the loading of the new bucket directly.
The host withheld 23 to 28 CPU seconds in each. The four changes were not timed apart. Five of the shards have no load.

| cluster | closed loop, thousands of requests/s | shards | busiest node over the mean: CPU; socket writes |
|---|---|---|---|
| 36 nodes, steps of 2 s | 54, 58, 69, 58, 61, 70, 64, 68, 63, 65 | 11, then 13 | 2.1; 2.9 in the first step, then 1.3 to 1.5; 1.9 to 2.1 |
| 120 nodes, steps of 3 s | 33, 37, 38, 38, 36, 32, 26 | 22, then 23 | 3.6; 6.2 in the first step, then 1.4 to 2.2; 3.3 to 3.6 |

On 36 nodes the first step has 77% of the best one, and the second 83%. The fall in the last two steps on 120 nodes was not explained.

## Wrong guesses

- **About one hot shard per node.** With a floor of 6,000, 36 nodes had 29 shards and were level, but slower than with 13: lookups and rounds
  are shared within a shard, and the number of calls sets the peak where all nodes share the cores. [read-rounds.md](read-rounds.md#the-number-of-shards-and-the-batches) has that
  comparison, which raised the floor on small clusters. Level load and few calls conflict, and 120 separate machines need the first.
- **A shard is hot from 100 accesses a second.** The scans after a start reach 200, and moved voters for nothing. The limit is 500.
- **Shards without a leader can be ignored.** During elections their voters were not counted, so the nodes appeared uneven.

## Nine nodes on one machine

Twice the load per node is 31,000 at the peak of nine nodes, where release 0.3 split at 60,000. That was why they peaked 4% below it: six to eight busy shards in place of two, and so
0.6 to 0.7 socket writes per request in place of 0.45. These runs alternated, with 24 cores, disks in memory, 5,000 objects, 1,024 connections and steps of 3 s.

| split load | requests/s | CPU, µs | socket writes | PUT p99, ms | busiest node over the mean |
|---|---|---|---|---|---|
| Twice the load per node | 140,100; 143,600; 141,800 | 152, 149, 150 | 0.64, 0.70, 0.63 | 41, 35, 31 | 1.1 |
| `--shard-split-load 60000` | 149,800; 145,400; 152,000 | 140, 145, 139 | 0.53, 0.52, 0.52 | 31, 32, 32 | 1.2 |

So nodes of one machine now split at four times their load, which reaches that limit of 60,000 at 135,000 requests/s. It changes nothing on 36 or 120 nodes, whose minimum is higher, or on separate machines.

## Slow machines

One of ten separate machines had half of its CPU stolen. A latency cannot identify them, because leading raises it too, and the shard would move back and forth.
Nodes report the stolen share from `/proc/stat` instead. In one later run on 120 machines, the machines with stolen CPU led no shard.

## What stands in the way

Leaders have over three times the mean socket writes on 120 nodes, because 18 busy shards cannot load 120 nodes. More shards cost more calls than they save.
A leader can move only to a voter of its shard, so spreading over new nodes takes one snapshot and 1.2 s for each voter.
