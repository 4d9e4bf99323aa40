# A guaranteed rate for repair

## Problem

After a zone and two disks are lost, 80 survivors must copy 30 TB in 3.5 hours: 2.4 GB/s, or 30 MB/s for each. On 120 machines at 120,000 requests/s,
repair moved [0.2 to 0.7 GB/s](../measurements/where-the-time-goes.md#a-zone-is-killed-and-rebuilt), and 30 MB/s for each node once the clients had stopped.
So [the throttle](repair-rate.md) was the limit. It compares three means of 250 ms with their baselines, and follows the worst. Stolen CPU stalls those machines
whatever repair does, so some mean is too high in many intervals.

## Decision

Extents that lack copies have their own limit, which is at least 40 MB/s. It yields only when the *minimum* latency of an interval is too high.
A stall raises a mean, but only a standing queue delays every operation.
