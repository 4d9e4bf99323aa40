# Review of the speed changes for 120 machines

Two testers (models) who had written none of it read the changes from `7fdc1704` to `15e5a0d4`, and ran them as separate processes. A third checked the fixes. They found no loss, stale read or wrong answer.

## Finds

| find | outcome |
|---|---|
| A quiet gateway refused a burst during a failover | Fixed in `660dad56` |
| A second access key could not use its reserve for a costly request, or beside its own streamed uploads | Fixed in `660dad56` |
| A delayed widening of grants applied after a command that restated the narrow ones; a drain could follow its cancellation | [Fixed](../bugs/retried-map-change-undoes-a-later-one.md) |
| Six failovers within 20 s counted as an overload | [Fixed](../bugs/separate-failovers-add-up-to-an-overload.md); no tester has checked that |

## What ran

| test | size |
|---|---|
| Two rolling upgrades from 0.4 on 14 nodes, with links of 1.4 ms and a simulated busy CPU with stolen time | 39 faults, 40,000 checked requests. That pacing was active was not confirmed |
| Six records of splits and merges: three in the default mode, two beside 0.4, one with leases | 371 faults, 907,000 requests, 2,900 splits, 1,270 merges |
| A default encryption that changes under concurrent PUTs, with a search of the disks for plaintext | 51,780 PUTs, 29 intervals, 14 faults |
| Expiry of versions on four voters of 0.4 and five new ones | 11,100 requests, 1,323 expiries; the listings of seven leaders were compared, not their raw state |
| A zone that is rolled back across a merge | Six orders of starting |

## Tests that became weaker

None hides a loss or a wrong answer.

- Served latency in an overload is bounded at 600 ms, where the p90 was bounded at 40 ms. That follows [the design](../decisions/overload.md), and is a real cost. The onset of a limit may take 4.5 s.
- No test checks any more that the S3 layer counts a 5xx as not served.
- The most loaded voter may have 1.6 times the mean, where it had 1.25. That saves snapshots, and accepts a worse balance.
- The test of stolen CPU no longer checks for exactly one move.

## Leads

- Beside nodes of 0.4, a split at seven keys on a leader with a slow disk stalled writes for about 5 s. It was not compared with the earlier build.
- Encoded extents with 20 to 35% of garbage now need a measurement, which is prioritized by a threshold of 60%. Their space may return late on a large cluster (by reading only).
- After a data disk was emptied, the status stayed unhealthy for 40 to 60 s.
- A rebuilt shard that has lost a bucket's closure could answer a shared confirmation of that bucket.
- A deposed controller can give a command an old count of changes. If the command then restates the grants, it succeeds without advancing the count, so a delayed widening could follow (by reading only).
- Not tried: more concurrent encodings on full disks, a power loss during a snapshot's ingestion, and a voter that holds a merge's tombstone and never returns.
