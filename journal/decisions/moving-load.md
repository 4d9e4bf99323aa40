# Following a load that moves to new prefixes

## Problem

A lake writes each partition under new prefixes. `tyto bench` wrote to settled shards only, and the planner's tests had no splits. So nobody had counted what a new partition costs.

## The generator

With `--partition-interval`, new files go under a new prefix in each of the 16 tables, and half of the popular reads follow. One new prefix for all tables would put the whole
load on one shard, which a new bucket already measures. A key's name stays a function of its index and of the partitions' first indexes, so listings, the read-back and the other clients check as before.

The open loop gave each request to the connection that had been idle longest. With 90,000 connections each was then idle for 200 ms, beyond the delay of an ACK. It now takes an endpoint's
most recently idle connection, as SDKs do. The packets that this saves were not measured apart.

## The model

`lake_model_test.go` runs the real resizer and controller against the generator's keys on 120 nodes, in ticks of 250 ms. Loads are noisy, each leader stalls for up to 1.5 s once a minute and then
serves its backlog, followers lag, and hosts [steal CPU](stolen-cpu.md). It has no latencies, and a move never fails.

What a change costs its shard comes from nine stores in virtual time, as the median of 40, in ms without service:

| one-way delay; disk operation | a split, lower part | upper part | a leader move |
|---|---|---|---|
| 1 to 5; up to 2.5 | 29 | 92 | 25 |
| 10 to 30; 2.5 to 12.5 | 168 | 413 | 135 |
| 10 to 60; 5 to 25 | 293 | 775 | 245 |

I had expected split votes there, since the voters campaign 25 ms apart. One of 200 elections needed a second term.

## Changes

Each row is one change against the earlier code, as the mean of eight seeds at 445,000/s, with constant slow machines.

| | a partition of 30 s: splits, leader moves, voter moves | the next minute: the same |
|---|---|---|
| Before | 36, 106, 118 | 4.6, 29, 17 |
| A split needs the mean of four intervals above the split load | 34, 85, 106 | 0.6, 17, 3 |
| Hot voters move only beyond the variation of a random placement | 34, 93, 65 | 4.5, 32, 15 |
| Two low reports replace a shard's estimate | 36, 100, **178** | 4.8, 38, 15 |

The last change alone is a loss: the freed nodes attracted hot voters. It was kept with the others, which give no such moves, so that leaders see the free nodes; its gain there was not measured apart.
A wider margin for moves by count of shards that have been hot took the voter moves from 66 to 36, in a run that also had slightly larger parts.

All changes, with those for stolen CPU and its synthetic bursts (ten seeds):

| phase | before: splits, leader moves, voter moves | after | busiest leader over the mean after 8 s | most loaded voter |
|---|---|---|---|---|
| A new bucket, 100,000/s for 25 s | 32, 33, 318 | 31, 29, 263 | 8.2, then 7.8 | 1.3, then 1.8 |
| A partition at 120,000/s | 8, 20, 137 | 7, 12, 23 | 4.8, then 5.2 | 1.3, then 1.6 |
| A partition at 445,000/s | 35, 149, 119 | 34, 65, 38 | 2.2, then 2.9 | 1.1, then 1.4 |
| A constant minute at 445,000/s | 4, 132, 13 | 1, 50, 1 | | |

**The cost is a less even load of the voters.** `TestPlannerLevelsLeadersAndVotersByLoad` allowed 1.25 times the mean, and now allows 1.6.

## A higher split load on many machines

One run of each on 120 machines had the changes above, and settled prefixes. At 445,000/s, in steps of 12 s:

| split load | shards | GET p50, p99 in a settled step, ms | packets for a request | leader moves a second once settled |
|---|---|---|---|---|
| The default, at most 10,000 | 125 | 61, 299 | about 8 | 0.1 to 1.2 |
| 15,000 | 70 | 55, 215 | 7.6 | 0.1 to 0.2 |

With the default, a new partition together with the rise from 120,000/s took 74 splits in 22 s. An overload of 909,000/s then split on to 179 shards, which afterwards cost 18 packets for a request at 120,000/s in place of 14.
A leader pays mostly for each gateway, so its split load should rise with their number, where it used to fall.

From 60 separate machines the default is now four times the load per node, between 15,000 (on 120 machines) and 40,000. That is about 18,000 at 445,000/s, and doubles in an overload of twice that rate.
A leader learns the cluster's load about 3 s after its own, so up to twice the split load it waits for four intervals. A lower minimum would split a rising load by the old value.
With so few leaders, the preference for machines without stolen CPU fell back from a factor of 8 to 4, which lowered the busiest leader from about 21,000 accesses a second to 19,000.

| in the model, ten seeds | before: splits, leader moves, voter moves | after |
|---|---|---|
| A partition at 445,000/s | 34, 65, 38 | 10, 17, 31 |
| A constant minute | 1, 50, 1 | 0.2, 14, 1 |
| 20 s at 900,000/s | 35 splits on the machines | 1, 6, 9 |

**Leaders with 15,000 to 19,000 accesses a second, and about 27,000 in the first seconds of a partition, exceed what the machines had shown when this was chosen.** The values for 60 to 119 machines are an interpolation.

## What failed, or was not built

- **Moving a leader to a node that is no voter,** by one snapshot and a transfer, lowered the busiest leader from 2.1 to 1.8 times the mean. A node that leads two shards was no slower on the machines, so it was dropped.
- **Parts of 90% of the split load** in place of 75% saved 2 of 34 splits.
- **At most four voter moves in one action** lowered a new bucket's busiest leader after 5 s from 15 to 12 times the mean, and changed nothing after 8 s.

## What stands in the way

- Half of 445,000/s on 16 ranges still takes about ten splits, each of which pauses about 4% of the load for the times above.
- A new bucket stays on nine nodes for about 5 s.
- Shards do not merge when the load falls, unless they are under 2 MiB. At 120,000/s, 120 shards in place of 65 cost 1.0 read rounds and 0.73 envelopes for a request in place of 0.67 and 0.38.
