# The default path on 36 machines

## The question for a cluster

With 36 processes on one machine, the default path holds about twice the rate of 0.3 within the limits. There a message costs a loopback write, and all nodes are equally fast.
Does the gain hold when packets and stolen CPU set the latency? And which of the changes that cut messages on one machine also cut the latency there?
The figure to confirm is of 36 nodes, so 36 servers is the smallest cluster that answers it.

## Method

36 servers and 11 clients of 4 vCPUs, 900,000 objects, 4,950 connections, steps of 17 or 18 s, with the command of [the larger run](where-the-time-goes.md#method).
The limits are 43 ms for GET and 94 ms for PUT. The hosts stole a mean of 0.3 to 0.5 cores from a server, and about 2 from the worst.
These are single runs, meant to steer the work: **differences under a factor of 1.5 in a p99 are within their noise**. No step had an error or a wrong answer.

## Does the gain hold? Mostly not

The rates ran in the order 36,000, 9,000, 18,000 and closed loop. Each cell has GET and PUT p99 in ms, then packets per request.

| Build | 9,000/s | 18,000/s | 36,000/s | Closed loop | Initial load |
|---|---|---|---|---|---|
| 0.3 | 47, 61; 31 | 52, 78; 20 | 67, 99; 14 | 107,500/s; 8.1 | 13 s |
| `e64e8bd` | 69, 85; 20 | 61, 76; 15 | 57, 77; 11 | 124,200/s; 6.9 | 16 s |
| `8a3f92c`, first run | 50, 67; 18 | **42.5, 68**; 13 | 55, 245; 10 | 127,800/s; 5.8 | 15 s |
| `8a3f92c`, second run | **40, 46**; 21 | 58, 68; 16 | 44, 69; 11 | 145,100/s; 5.9 | 12 s |

Bold steps are within the limits. The peak is 1.2 to 1.35 times that of 0.3, with a quarter fewer packets. The p99 hardly depends on the build or the rate.

- **The tail belongs to the machines that lose their CPU.** At 18,000/s the median gateway had a GET p99 of 28 ms. The four slowest had 41 to 61 ms, and had lost 1.3 to 2.0 cores.
- **The lookup is still 88 to 94% of a typical GET**: 7 ms at 18,000/s and 13 ms at 36,000/s, while a read of an extent takes 2 to 3.
- **A third of the servers do the work.** At 36,000/s, 12 servers led a shard. The busiest handled 24,000 to 28,000 packets a second, and the median server 8,000.
- **The PUT p99 of 245 ms was a defect** that one machine had not shown: a leader that appended for all gateways fell behind, and they waited for its timeout of 250 ms. `2cd42fe` limits what it accepts.

## More shards, and a spare probe

`c46e206`, which lacks that fix, with ascending rates. The spare probe is `093273d`: a read round asks five followers, half as often.

| Variant | Shards at 36,000/s | 18,000/s | 36,000/s | 72,000/s | Closed loop | `hot-key`, 105,000/s |
|---|---|---|---|---|---|---|
| Default | 13 | 68, 115; 14 | 278, 315; 11 | 87, 350; 8.5 | 132,700/s | 82, 89 |
| Spare probe | 13 | 48, 66; 13 | 49, 118; 11 | 77, 311; 8.6 | 150,300/s | **37, 54** |
| `--shard-split-load 6000` | 31 | **42, 60**; 23 | 65, 88; 17 | 60, 117; 13 | 138,000/s | **37, 52** |
| `--shard-split-load 2500` | 67 | 44, 64; 27 | **37, 59**; 22 | 56, 100; 16 | 129,500/s | 55, 62 |

The guess from 120 machines had been that fewer shards would be better, since they need fewer packets. Here it is the reverse: with one or two shards for each server, the packets
rise by half or more, the busiest server falls from 2.3 to about 1.3 times the mean, and the tails at 72,000/s are shorter. The cause of the default's 278 ms was not recorded.
