# Review of the read leases

The review looked for a stale answer, a lost write, a panic or a stall in the implementation of I15 and I16.

## One slow link delayed every write

A write waits for every member of the roster. A member was excluded if it was over 100 ms behind, or if it reported a slow round trip. That report is
its round trip to a majority, so one slow link to the leader passed both rules, for as long as it lasted.

The leader now applies the same limit to the round trip of its own heartbeats, and excludes a member after five slow ticks in a row
(failpoint `lease-over-slow-link`). A lower limit on the lag in entries was not tried: it would not adapt to the cluster's latency.

Median and maximum latency of sequential writes, in one run of 30 s of virtual time with a round trip of 0.5 ms and one faulty follower:

| fault | before | after |
|---|---|---|
| 60 ms on the link from the leader | 60 ms, 60 ms | 0.5 ms, 60 ms |
| 90 ms on that link | 90 ms, 90 ms | 0.5 ms, 90 ms |
| 300 ms on that link | 0.5 ms, 300 ms | 0.5 ms, 300 ms |
| 70% loss on the link to the leader | 0.5 ms, 799 ms | 0.5 ms, 600 ms |
| 2 s for each disk operation | 0.5 ms, 200 ms | 0.5 ms, 200 ms |

## No stale read was found

`TestSeededFaultsWithFollowerReads` reads at every follower during crashes, rollbacks, partitions, lost and duplicated messages, transfers,
splits, merges and voter changes. 200 seeds were linearizable. It detects these failpoints:

| failpoint | failed seeds of 10 |
|---|---|
| `release-without-receipt` | 10 |
| `announce-unreleased-commit` | 10 |
| `read-before-received-write` | 10 |
| `read-after-read-lease` | 1 |

These guesses were wrong, by reading:

- **A rebuild could serve during a read lease.** It waits until no fenced voter has heard a leader for 5 s.
- **A follower could fall two membership changes behind**, since it learns of commits later. The leader applies one change before it proposes the
  next, so the append of the second announces the first.
- **A follower that has not applied a split could answer for the new shard.** The split ends all leases, so the next one has a floor beyond it.

## What remains

A leader that resigns applies its unreleased entries. If a follower installed a snapshot of that state and then received a delayed grant of the
same term, it could show a write that another member lacks. Both must happen within one lease, to a member that the leader counted as
caught up. This was not reproduced.
