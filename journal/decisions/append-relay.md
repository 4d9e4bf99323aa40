# Sending a written byte to each other zone once

## Problem

The four write replicas are in the two zones that the gateway is not in, and the gateway sent each its own copy. `tyto bench` counted 4.03 to 4.06
cross-zone bytes for each byte of a 1 MiB PUT. Cloud users pay for those bytes, and the gateway's link sent four bytes for each one that it received.

## Options

| | Cross-zone | Gateway sends | A zone and two disks fail before the fifth copy is durable |
|---|---|---|---|
| Four direct copies | 4 | 4 | Survived |
| A pair in the gateway's zone, a relayed pair in a second, the fifth copy in the third | 2 | 3 (one copy on its own disk) | Lost if the gateway's zone is the one that fails |
| The same placement as before, with a relay in each of the two zones (chosen) | 2 | 2 | Survived |

These are counts. The second row was the plan; the third has the same cross-zone bytes, and leaves [placement](extent-placement.md) alone.
While a zone is down or slow, the gateway's own zone takes a pair, which gets direct copies.

## Results for each disk

A relay that answers for both disks hides which of them is slow. The writer would then avoid both, and it reads two silent disks of one zone as a slow zone.
So the gateway makes two calls to the relay: a small one that waits for the second disk's response, and then the append. The second disk sees an ordinary append.

At first the relay sent that result as a one-way message. That made it a caller of the gateway, and after the gateway's restart it considered
the gateway unreachable until its next probe. A repair test then missed a pass. A response needs no connection in the other direction, and no table in the writer.

A relay can be paused, or cut off from its neighbour while both still reach the gateway. The gateway then sends the append
directly. It no longer has the plaintext, because a hedge stamps the batch for another extent, so it decrypts the ciphertext that it has kept.

**The first timeout was wrong.** With a bypass after 150 ms, a paused relay delayed a write by 600 ms instead of 400, and `TestWritesContinueThroughFaults` failed.
The bypassed disk's answer counts as a latency of 150 ms, and the append stream hedges at four times the latest latency. The minimum is now 80 ms.

**The second timeout fed an overload.** Twice the latest latency is within the spread of a saturated cluster, and each bypass added a decryption and a transfer. The timeout now also
waits for three times the relays' mean latency.

## Size

A relay stores and forwards, so it adds one transfer inside a zone. It removes two of the gateway's four transfers, which share one link. It therefore
gains whenever the transfer time exceeds a hop's latency: from about 128 KiB at 10 Gbit/s and 0.1 ms. Small appends stay direct.

## Measurement

Nine nodes, disks in memory, 1 MiB PUTs in a closed loop:

| | cross-zone bytes per client byte | server CPU, ms per MB |
|---|---|---|
| Release 0.3, 24 cores, 288 connections, three runs | 4.00 to 4.05 | |
| Relay, the same | 2.00 to 2.02 | |
| Four cores, 144 connections, timeout without the mean, two runs | 2.49, 2.55 | 11.6, 13.2 |
| The same with the mean, alternating | 1.99, 2.06 | 10.9, 10.6 |

The relay alone saves no CPU: the cluster still makes four transfers. In `scan` on 24 cores, cross-zone bytes fell from 0.59 to 0.63 per client byte to 0.33 to 0.44.
