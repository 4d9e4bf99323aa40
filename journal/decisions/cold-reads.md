# Reads of encoded data

## Problem

A healthy cold range may take 1.2 times as long as from replicas, and a degraded one 3 times. [The last figures](erasure-coding-by-default.md#the-first-read-of-an-extent) were 1.24 for 1 MiB,
1.31 for the first read of an extent, and up to 4.6 for a decoded range.

## The measurement was part of it

The benchmark timed replicas and then fragments in one cluster, for a second each. Fragments are on 24 nodes, and a gateway's replicas on eight, so that second included the TLS handshakes of the bulk
connections. The new benchmark shows this as its second warm-up: 1.26 to 1.32 for the first 600 reads of 1 MiB, and 1.03 to 1.07 afterwards.

It now runs two restarted clusters, and sends each read to both in turn. It also fails two disks beside the zone, and times real first reads without a patch.

## Changes

| Cause | Change |
|---|---|
| A range that crossed into the next fragment read the two in series, and grew a slice for the second. With extents of 64 MiB, that is every fifth fetch of 1 MiB | They run concurrently, into one pooled buffer |
| A small read opened its file the slow way, with read-ahead, on a new goroutine | It takes the path of replicas |
| A decode brought twelve times its range into one gateway: 96 MiB for 8 MiB | From 192 KiB, one node in each zone adds up that zone's terms. The gateway receives twice the range, and one range crosses zones instead of five |
| A hedge waited in the queues of twelve disks that were as busy as the late one, and was served although its reader had left | Its inputs have the queue timeout of [a replica's hedge](busy-disks.md) |

The rebuild of a fragment already had partial sums, so both now use one function. The node that adds is random for each part of at most 576 KiB, which spreads a long range over the zone.
The cluster moves the same bytes as before, so on four cores, where CPU is the limit, sums gain nothing.

Sums have no hedge. After a failure or the hedge delay the gateway decodes by itself, and ranks the disk that was named last. That would read twice on saturated disks, so a gateway whose fetches take over 400 ms uses no sums.

The disk that has the range gets no short queue timeout. A replica's read moves on to an equal disk, but here the only alternative costs twelve reads.

## A stalled disk and no slot

The independent record got 503 for encoded objects with one stalled disk. Two gateways had been cut off for 1.5 s, their unfinished hedges kept both slots for 16 times that, and later reads waited for the stalled disk until their deadline.
The slots had been the only protection of busy disks. The queue timeout now gives that too, so a read that is 2 s old decodes without a slot. In virtual time it takes 2 s instead of 15.
