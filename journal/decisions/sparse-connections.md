# Packets on sparse connections

**Not in the product.** Commit `bb2ffec` has the one attempt below.

## Problem

On [120 machines](../measurements/where-the-time-goes.md) a packet costs 51 µs outside Tyto, and the main job uses 25 packets per request at 30,000/s and 11.5 at the peak, against an estimate of 7.5.
A gateway there sends each leader about 20 lookups a second. The guess was that TCP adds much of the excess on such sparse connections.

## Method

`scripts/packets/packets.sh bin/tyto 1500` of that commit starts 30 nodes of `c1215da` in their own network namespace, with an MTU of 60,000 and 1 ms between zones. `mixed` at 1,500/s on four busy shards gives each pair of a gateway and
a leader about 10 lookups a second, and each of 900 S3 connections two requests. A capture of 6 s classifies each pure ACK by the segments that it acknowledges, and by their age.

## Counts

Segments per request, in two runs. They include the generator's probes, a tenth more requests. A server counts a segment between nodes twice, once at each end.

| connection | segment | count | cause |
|---|---|---|---|
| Nodes | Data | 13.0, 13.5 | Probes of read rounds and their replies 5.8; Raft 2.8; lookups 1.7; appends 0.7; reads 0.4; commits 0.25; controller and repair 0.2 |
| | ACK after two or more segments | 1.38, 1.43 | Linux sends it when a read empties the queue after two small segments |
| | ACK after 40 ms | 0.99, 1.00 | The delayed-ACK timer |
| | ACK at once | 0.41, 0.39 | Probably quick-ACK mode, which the timer's expiry enters before the next read can leave it |
| | Anything on the other connections between nodes | 0.01, 0.03 | |
| S3 | Request; response | 1.10; 1.10 | One write each |
| | The client's ACK | 1.10 | |
| | The server's ACK | 0 | |
| **Packets per request at the servers** | | **34.9, 36.1** | |

So the guess was wrong: pure ACKs between nodes are 16% of the packets, and messages are 74%. Commit-index notices, TCP keepalives, split responses and second connections are absent or below 0.03.
Heartbeats are at most 1.0 of Raft's 2.8, and the pings that detect slow nodes 0.4, both by calculation from their intervals.

## The attempt: never empty the receive queue

The reader peeks at the input and discards all but its last byte. That took the ACKs after two or more segments from 1.4 to 0.41 and 0.38, and the packets per request to 34.4 and 31.3. The data segments of those runs
were 13.7 and 12.4, so the change's own gain is the 1.05 ACKs: **6% of the packets**. It was rejected:

- **The first version stalled connections** in all three runs: GET p99 89 to 130 ms instead of 15, and lost contact with the controller. The likely cause is that Linux appends later segments to the buffer of the retained byte,
  until the receive window closes. Emptying the queue at every eighth read and after 2 KiB ended that, but those bounds depend on the kernel and the network driver.
- A read takes three system calls instead of one, since a reset is invisible behind the retained byte.
- Nearly every close becomes a reset, which discards what a stopping node has not sent yet.

## Computed and not built

| option | gain | why not |
|---|---|---|
| A longer delayed-ACK timer | 6% | Linux has no socket option that lengthens it. |
| Lookups and probes over UDP | Up to 16% | It needs its own encryption, retransmission and congestion control. |
| A heartbeat in the envelope of an entry | 1% at 30,000/s on 120 machines, and less above | Only the request can share a packet, because the entry's response waits for a sync. |
| No spare probe, or fewer rounds | Up to 7% here | [Both lengthen the tail](lookup-waits.md#a-spare-probe-in-half-as-many-rounds), and at the peak probes are only 0.2 calls per request. |
| A generator that prefers its last used connection | Up to one packet, the client's ACK | It changes the measurement, not the server. |

At the peak of 120 machines, the client and the lookup alone are 5.5 of the 11.5 packets. Only a read without a message removes the lookup's, and that needs a lease.
