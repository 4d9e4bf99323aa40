# Keeping and reporting a diverged history

## Problem

A shard [recovers](zone-rollback.md) without a committed write if one zone is rolled back, one lags and the third is absent. When the third
returned, nothing compared the histories. The library acknowledges its commit index for any append below it, a snapshot
replaced any older state, and a replaced voter deleted itself. With the failpoint `ignore-divergence`,
`TestDivergedZoneKeepsItsDataAndReportsIt` fails.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Compare the terms at the commit index | The new history can reuse the lost terms, and the leader may have reclaimed that part of its log. |
| A hash chain over the entries | Costs time for every entry, and needs the hash at an old index too. |
| Treat every replaced suffix as a divergence | Every restart under load with a zone down would need an operator. |
| **Skip a random number of terms when a recovery times out, and record the gap in the shard's state** | Costs nothing otherwise. Two states can be compared at any later time, in either direction. |

The skip is random because the lost history may contain a skip from the same term. Two such skips collide with a probability
of about the number of terms used after them, divided by 32,768.

The log stores a commit index only with the next entries, so after a crash an idle shard did not know that its last write was committed.
A log frame for the commit alone would put an fsync before the next append. A separate file is rewritten at most twice a second
instead. Its effect on latency was not measured.

Polls derive the verdict again after each start. It is [stored only for rebuilds](../bugs/divergence-forgotten-at-restart.md).

## What failed

- **Only one side knew.** The leader had seen a diverged voter's poll and dropped its responses, so it sent no append. The voter had missed the
  report and followed the heartbeats as if all were well, and sent its split-off shard to another store. One test failed in 9 of 30 runs.
  A dropped message is now answered with a poll.
- **"The side without a leader has diverged"** also described a voter of the serving side that had just been replaced. A replica that agrees with
  a majority is now never the diverged one. That agreement must be newer than the first contradiction: voters look compatible until
  they apply the gap, and their old reports hid a divergence for 15 s.
- **An append within the common prefix** was acknowledged up to the commit index, beyond the point where the histories part. This was a wrong
  guess at the first failure, but a real fault. Across a gap, only the compared entries are acknowledged.

## Splits and merges

The first version compared only replicas of one shard. A shard with a higher generation that contains another's start key still counted as
proof of a merge, but each history counts generations by itself. The tests of `lineage_test.go` failed, and do so with `ignore-lineage`:

| case | result |
|---|---|
| A shard that is frozen only in the lost history offers itself | The serving neighbor absorbed it, which replaced the serving shard. |
| A shard of the lost history sends a snapshot before its parent has noticed the divergence | Stores deleted the serving shard that it overlaps. |
| A merge exists only in the lost history, whose directory has survived | Stores deleted the serving shard. |
| A serving shard sends a snapshot to a store that has just restarted | The store deleted its diverged shard. |
| A store has a shard of the lost history, but not its parent | The directory made it delete that shard. |
| The absent voters are replaced, and the shard then merges | They deleted their diverged replicas. |

Term gaps now follow the keys: a split or a merge copies them, with the ID of their shard. No shard replaces another if either one's last committed
entry, or a split from which it descends, lies in the other's gaps. The directory has no gaps, so it only makes a replica ask the listed voters,
whose shard must have inherited the last gap of a replica that is not frozen.

A frozen shard was exempt from that rule, because it can draw a gap after it was absorbed. So any replica of the lost history could confirm
a merge that the serving history lacks, in the 2 s after its start in which it knows of no divergence. In `frozen_divergence_test.go` the serving
side then deleted its frozen replicas. Where the shard was frozen in both histories, no shard owned its keys afterwards. Comparing only the gaps
from before the freeze would miss that case. Now only a leader confirms a merge, after a majority has acknowledged a new round
(failpoint `confirm-merge-without-majority`).

## A floor that falls

A recovery that every voter answers draws no gap. If the only holders of a suffix then fell silent before the election, the floor fell after
the absence timeout, and the new history continued in the next term. The holders would lose that suffix without the warning, and no gap would
protect a shard that it split off. A floor that falls by a timeout now draws a gap too, unless the replica hears a leader (failpoint
`floor-falls-without-term-gap`).

## What remains

A voter of protocol version 1 records no gaps, and confirms a merge by generation alone. If it drops a gap in a merge, a replica that
missed the freeze stays until another shard needs its range.

A commit that no returning voter had stored, from the last 600 ms before it stopped, is [saved in a file](undetectable-rollbacks.md) and replaced.
No tool lists or merges the lost writes.
