# Relays for a popular key

## Problem

On 120 machines, `hot-key` had a GET p50 of 50 ms and a p99 of 168 ms, on machines that were two thirds idle. A call took 3 ms. The overwrites reached half of their rate.
The counters and traces of that run ([where-the-time-goes.md](../measurements/where-the-time-goes.md)) explain both.

| observation | cause |
|---|---|
| The leader's own gateway had a p50 of 13 ms, and the median gateway 46. Followers answered 6,400 of 7,760 lookups a second. | The followers' path was slow, not the leader. |
| The eight followers sent 785 requests for an index a second, each with at most two in flight. | A read waited for a free slot, and then for a call and a round. |
| A follower's wait for its apply had a p99 of 51 ms, which is its timeout. | The key is written in every entry. So each read waits until the follower has synced, learned of the commit and applied, and then perhaps starts again at the leader. |
| A follower's fetch of the block had a p50 of 5 ms. | It starts only after the apply. |
| A gateway sent 65 lookups a second. | The interval doubles with each request in flight, so a slow path lengthens it: 15 ms. |
| A PUT took 28 ms, and the generator had 64 writers. | 64 / 28 ms is 2,300 a second. That limit was the generator's. |

So a read was six waits in series, of which two involve a disk.

## Options

| option | round trips | requests a second at the busiest node, 120 gateways | verdict |
|---|---|---|---|
| The leader alone, every 3 ms | 2 | 40,000 | A machine handles about 8,000. |
| The leader alone, every 20 ms | 2, and 10 ms | 6,000 | Grows with the gateways: 170 ms at 1,000. |
| Followers by read index | 3, an apply and a fetch | 3,700 | The former design. |
| **Relays** | 3 | 4,500 | Chosen. No step touches a disk, and the leader's fetch overlaps its round. |

A relay is an ordinary gateway. It adds the request to its own next batch for the leader, so the proof is that of any quorum read, and no voter has to know of relays.
With about the square root of the node count as relays, the leader and each relay have the same number of senders.

Three details:

- **Requests go to the relays in turn, and a reply answers all earlier requests.** Their reads had arrived before the later request was sent. So a stalled relay costs one interval, without a
  hedge, a timer or an estimate of its speed. With one relay for each gateway, one slow machine in twelve would have set the p99.
- **The gateway names the leader.** A relay can lag behind a rebuild that the gateway knows of. It refuses unless it has asked the same node, so a relayed read is never older than a direct one.
- **Popularity is the rate of overlapping reads, not of changes.** That covers a manifest that never changes, and the absent next one that readers poll for. A single client never overlaps, and so never pays the hop.

## Measurements

**Virtual time:** 120 nodes with a gateway each, 100,000 lookups and 5,000 overwrites a second, 0.7 ms for each disk operation, no blocks and no CPU cost. One run each.

| one-way delay | design | p50; p99 in ms | lookups a second at voters |
|---|---|---|---|
| 1 to 2 ms | Followers | 14.4; 21.1 | 29,700 |
| | Relays | 14.4; 19.0 | 4,500 |
| 1 to 5 ms | Followers | 31.5; 57.2 | 19,300 |
| | Relays | 29.1; 38.7 | 2,600 |

**36 nodes on 24 cores,** 5,000 connections and 250 writers, two alternating runs of 5 s. Both builds reached 5,000 overwrites a second.

| reads a second | followers: GET p50; p99 in ms | relays | CPU per request |
|---|---|---|---|
| 100,000 | 8.2, 7.5; 18.8, 18.7 | 7.3, 8.2; 16.3, 17.3 | 162 µs in all four |
| 50,000 | 5.9, 5.4; 13.1, 12.0 | 5.8, 6.0; 12.6, 13.2 | 282 to 289 µs |

I expected a gain there, and it is within 10%. Those disks take no time, so the apply that relays avoid is cheap. The servers use 15.8 cores at 50,000 reads a second and 17.0 at 100,000:
a read costs 25 µs, and the overwrites cost nearly all the rest.
