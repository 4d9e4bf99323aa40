# Making the moves end

## Problem

The planner was greedy, and [noise kept it moving](../bugs/balancing-never-ends.md). Its tests gave it exact, constant loads, under which it did converge.

## Design

Each move lowers a sum of squares, so the planner stops **if its inputs are constant**. The design therefore makes the inputs constant, and keeps the two objectives from undoing each other.

| part | why |
|---|---|
| Every shard adds to its nodes' load and count | Becoming hot or cold changes no sum |
| A move by count may not make the loads less even | The pair (loads, counts) falls in lexicographic order |
| A load is a median of nine samples, and changes only by over 25% | A mean follows the noise, and a threshold on any noisy value is crossed in the end |
| The root shard keeps its leader | Its move discarded all estimates, which caused more moves |

`closed_loop_test.go` runs the controller's observations against a model of 60 and 120 nodes, with three shards for each node and the noise of random listings. The figures below are from that model, with one seed.

## What failed

The first version had only the four parts above. It passed both of the tester's scripts on real processes, and failed five of the model's seven cases.

| attempt | result on 60 and 120 nodes | change |
|---|---|---|
| After a step, take the median of the window | 4 and 10 moves in the minute after the first 30 s | That median is the least of the five new samples, so it is biased, and was corrected at a random time. It is now the median of the newer half |
| One threshold to start and to stop | The same runs, and one move when the load ended | Greedy balancing stops just below its threshold. A settled shard now needs one more shard's weight. The two changes were not measured apart |
| A new controller takes its first samples as changes | 17 and 38 moves in ten changes of the controller | It takes the shards as settled: 10 and 9, and 6 and 16 with the later changes |
| Cold shards' loads count for the source too | A scan of 1,000 accesses a second, 12 s on each shard, caused about 60 and 110 moves **in every repetition** | Hot shards dodged the scan. Cold load now only keeps a hot shard from a target: no move |
| A minimum gain for each move, against that scan | 12 and 40 moves in its first phase, as without it | Kept, because it is the cost of a move. I had guessed that the gains were marginal |
| Moves by count look at the current loads | With skewed loads on all shards, each pause of 11 s caused about 26 and 60 moves | The counts were levelled in the pause, and the loads after it. They now look at each shard's peak load: 0 to 6 |

A scan that makes its shards hot (2,000 a second for 12 s each) is real load. Its repetitions caused 609, 21, 7 and 0 moves on 60 nodes, and 1,140, 28, 9, 8, 4 and 0 on 120.
The first figure is high because each such shard moves most of its voters. Weighing a voter by the shard's writes would lower it, and needs them in the reports.

## What the model missed

I had rejected leaving background queries out of the load, because a client's scan looks the same, and the median hides both from the planner.
But the *splits* use raw samples. [On 60 processes](../measurements/balancing-on-60-processes.md), 13 to 31 shards split in the last minute of a constant load, and each split caused moves.
A log of each interval on nine nodes showed why: shards at 200 to 500 accesses a second, with a burst to 700 to 1,900 on all of them about every 10 s, without a client too. A burst that spanned two intervals was a split.
Those queries no longer count, and no shard split in that minute. The same commit doubled the gain that a voter's move needs, and took peak loads in place of last ones; the three were not measured apart on processes.

One source of late moves remains. A shard whose load is at the limit of a hot one becomes hot at a random time, and may then move its voters, once.

## Options not built

- **A cooldown for each shard** bounds a cycle, but does not end it, and the parts of a new bucket need several moves in a row.
- **Moving once the accumulated imbalance exceeds a cost** makes every small imbalance move in the end, at an unpredictable time.

## The budget

Splits and merges ask the controller in a call of their own. An order in the reply to a heartbeat would add up to 2 s to each generation of splits of a new bucket.
Splits may overdraw by one plan, and proceed without an answer, so neither balancing nor a lost controller leaves a shard overloaded.
While merges are refused, no shard moves by count: a new leader would wait for the merge delay again.

An empty node on 60 or 120 nodes got its share with 27 or 28 moves, three snapshots in a plan when idle and one under load. A node that returns with a *new store* is different:
its voters are lost, and are all replaced at once, as before.
