# Leaders and stolen CPU

## Problem

On 120 machines at 445,000 requests/s, nearly every node led one of 119 shards. The lookup was 254 of the slowest GETs' 370 ms, and
nodes that had lost half of their CPU still led. The planner did weigh stolen CPU, on the assumption that a slow machine stays slow.

That was wrong. `/proc/stat` of all 120 servers, every 4 s for five minutes, gives the stolen share of the demanded CPU:

| | |
|---|---|
| Median; share of the machines above 0.5 | 0.12; 10% |
| Correlation after 4, 8, 20 and 60 s | 0.88, 0.75, 0.46, 0.36 |
| A gateway's GET p50 at 445,000/s, at a share under 0.1, of 0.3 to 0.4, 0.5 to 0.6, and above | 53, 67, 81, 128 ms (60, 12, 6 and 3 machines) |

So a host steals in bursts of about 20 s, and some hosts more often. The node's meter had a memory of 10 s, and the controller's median added 5 s:
leaders left when the burst was ending.

## The forecast

The share of the best machines that were above 0.5 in the next 8 s, by the weight of the last 4 s against the mean of two minutes:

| weight | best 96 | best 80 | best 60 |
|---|---|---|---|
| 0 | 5.4% | 4.1% | 3.0% |
| 0.5 | 2.3% | 1.1% | 0.6% |
| **0.7** | 1.9% | 0.9% | 0.4% |
| 1 | 1.8% | 0.8% | 0.4% |

A judgement "over tens of seconds" is the first row. The fewer machines lead, the better each can be.

## Design

- The meter has a memory of 3 s. The controller forecasts with the weight 0.7, and sends the forecasts to all nodes with the liveness.
- **Only a verdict with hysteresis causes a move.** The continuous value chooses among targets and can prevent a move. Before, it scaled the weights, and so every change could cause one.
- Shards from 200 accesses a second leave a starved node, not only hot ones. When the load fell to 120,000/s, most shards were no longer hot, and stayed on any machine.
- A good node may lead two. On the machines, a second shard added 1,500 packets a second to 41,800, and nothing to the node's own latency.
- A credit limits these moves to 0.83 a second on 120 nodes.

## Results

All are from `lake_model_test.go` ([its description](moving-load.md#the-model)), at a constant 445,000/s. None is from machines.
*Exposure* is the share of the load whose leader has lost half of its CPU; without any rule it is 10%.

| hosts | variant | exposure | leader moves a minute |
|---|---|---|---|
| The recorded shares, five seeds | Before | 2.4 to 3.4% | 69 to 74 |
| | Starved from 0.22 above the median | 0.5 to 0.9% | 57 to 60 |
| | **From 0.25** | 0.9 to 1.3% | 42 to 49 |
| | From 0.30 | 1.7 to 2.2% | 29 |
| | From 0.22, with 1.7 times the split load | 0.5 to 0.9% | 21 |
| Synthetic shares, ten seeds | Before | 1.9 to 2.1%; 4.2 to 6.1% after a fall to 120,000/s | 132 |
| | Final | 1.3 to 1.5%; 1.2% | 48 to 50 |

The ranges are two consecutive minutes. The earlier planner's 1.2 moves a second in the first row compare with 0.7 to 1.0 elections a second on the machines.
The busiest leader now has 3.0 times the mean load in place of 2.2, which is about 14,000 accesses a second.

## What failed, or was not built

- **A steeper preference among targets** (a factor of 10 in place of 4) changed nothing while it used the short forecast. With half of the weight on the mean, a factor of 8 saved an eighth of the moves.
- **A later end of the verdict** (at 0.05) changed nothing.
- **Without the credit,** the mean was 0.75 moves a second, but one seed had 1.07.
- **Voters do not leave a starved node.** A burst ends before a snapshot pays, and read rounds and deferred appends already skip slow followers.
- **Choosing the first leader of a split's part,** by an ID that gives it rank 0, would save a move for many splits. In virtual time with round trips of 40 ms and uneven disks, rank 0 won only 15 of 40 such elections.
- **A higher split load** halves the moves and the splits in the model. It [became the default](moving-load.md#a-higher-split-load-on-many-machines) after these figures.
