# Forwarded lookups

**Not in the product.** Commit `4030678` has the code that this entry describes. It was reverted because it
[lowered no p99 on 120 machines](read-designs.md#120-machines).

## Problem

A voter that had not cached a block fetched it from a replica and then replied: four messages in series, two of them with the bytes.
On 60 machines that was over half of the lookups, at 2 to 3 ms for each leg at the median.

## Design

The gateway sends a lookup for one block as a one-way message. The voter sends its finished response to the replica that it would have read.
The replica adds the verified block, or none if it cannot read it, and delivers the response to the gateway.

| The block is | Messages before | Now |
|---|---|---|
| In the voter's cache or on its disk | 2 | 2 |
| On another node, first lookup | 4 | 3 |
| On another node, second lookup | 2 | 4, which fills the voter's cache |
| On another node, later lookups | 2 | 2 |

So the change saves one message for a block that is read once while it would stay cached, and costs one for a block that is read more often.
`TestForwardedLookupHasThreeMessagesAndTheSecondFillsTheCache` checks the last column. Latency and packets have not been measured.

| Decision | Chosen | Rejected, without being built |
|---|---|---|
| Matching answers to lookups | A table of delivery IDs in the metadata client | Third-party replies in `rpc`: a call's liveness and cancellation belong to one connection |
| No answer | After 3 times the mean latency plus 4 ms, an ordinary call to the same voter; the first answer wins | Asking the leader or avoiding the voter: silence does not show which node is at fault |
| The hedge's block | The voter fetches it, and so learns that the replica is slow | The gateway fetches it: the voter would keep forwarding to that replica |
| Filling the voter's cache | At the second lookup within about 65,536 forwards | Never: each gateway's first read of a popular block would cost 3 messages and load one replica |
| The replica's read | Directly from its store | `FetchRange`: a loopback call, and a second level of hedging |

At first a hedge's round trip was also a sample for the hedge delay. It includes the voter's own wait for the slow replica, so with all disks
of a zone stalled the delay grew, and a read took up to 51 ms of virtual time. Now only deliveries are samples.

## Costs

- The transport acknowledges one-way messages with keepalives if nothing else flows in the other direction.
- A forward gives the voter no sample of the replica's latency, and no notice that an extent has moved. Both come only from its remaining
  fetches: fills, batches and hedges. The same holds for the fetch signal of the background throttle.
