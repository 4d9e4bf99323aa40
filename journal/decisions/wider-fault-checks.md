# Widening the random fault checks

## Problem

3,000 simulation seeds and the promise test passed with five defects that lose writes or answer wrongly. No seed could
reach them: nearly all shards had the same voters, no temporary fault lasted over 6 s, no clock stopped, only one node was ever
rolled back, and the simulation never ran `tyto recover` or lost an extent's row.

## Choices

| question | options | choice |
|---|---|---|
| Faults of minutes | Shorten the timeouts, or let the minutes pass | They pass, with idle clients. A shortened timeout tests only the timeouts that are already known. |
| Cost | Every kind in every seed, or rare expensive kinds | Rare. Of 265 seeds on an oversubscribed machine, the mean took 13 CPU-seconds, a large cluster 26 and a long fault 38. `-plan` selects seeds of one kind. |
| Faults after a rolled-back zone returns | Any, or only those that leave the intact voters reachable | The latter. Otherwise a loss is beyond the promise, and a failed seed would prove nothing. |
| A stopped clock in a real process | Tie it to `SIGCONT`, or stop it until `heal` | Until `heal`. The node also runs briefly with a stopped clock, which I14 covers. Go's timers still count the pause. |

## Detection

Failed seeds, among those that draw the fault. The columns were measured while the schedule was still being tuned, so
they do not compare the same runs.

| defect | seeds with | before the fix | with the failpoint |
|---|---|---|---|
| `recovery-trusts-five-reports` | a rolled-back zone | 2 of 4 | 5 of 10 |
| the same | corrupt last frames | 1 of 24 | 4 of 10 |
| `abandon-needed-store` | long full journals | 5 of 12 | 5 of 10 |
| `rebuild-without-fence` | a rebuild | 4 of 24 | 4 of 36 |
| `scrub-deletes-without-proof` | lost extent rows | 3 of 4 | 8 of 9 |
| `trust-local-clock` | any plan; no damage | at least 3 of 44 | 3 of 22 |
| `delete-standby-after-timeout` | a long clock stop | not measured | 1 of 9 |

Against the servers before the fixes, the promise test with `-episodes` found stale reads in its fourth `stopped clocks`
episode, and a cluster that did not recover in its first `lagging zone` and its first `full journals` on 18 nodes.
Its `rebuild` episode is not shown to find that defect: one run of six episodes passed, and another failed but its output was not kept.

## What did not work

- **Corrupt last frames at equal distances** found 1 of 24. The intact zone is now up to 60 ms further away at the
  return, so that it loses the elections that do not need its log, and the last write has longer to commit.
- **A stop of 6 to 8 minutes on random targets** found no deleted standby in 15 seeds. The deletion needs about 400 s, and an extent with
  a replica on a stopped node is not reclaimed, so stopping a whole zone hides the defect. The stop now lasts at least 7 minutes, mostly on one node.
  Scrub restores a lost row, which could hide the loss from clients, so the check reads the row directly.
- **Any fault on the node that rebuilds** found 1 of 36. Sparing the survivors from other faults was a wrong guess, and also gave 1 of 36.
  The logs showed that the snapshots got through a stalled disk or a slow link before the old voters elected a leader. Faults that cut
  the node off for at least 3 s, with 4 s more of sparing, give 4 of 36.

## The long runs

| Seeds | Result |
|---|---|
| 1,008 from 100000, with rosters | All passed |
| 3,120 from 200000 | Seed 202372 was not serving after 30 s: [two waits in series](zone-rollback.md#two-waits-in-series) |
| 3,120 from 300000, after that fix | Seed 302447 panicked in the simulation's own code. Seed 202372 passed on each of 156 machines |
| 3,100 of the same seeds, with the wait below; one machine with the other 20 was lost | All passed |

In seed 302447 the last phase chose a machine that had no journal store, and indexed its disks with the result of the failed search. That seed has 21
nodes and failed disks. A node now creates a missing store only after a survey, a second or more after its start, and the status is healthy meanwhile if
it has no voters. That cause is inferred: the panic saved no log, and 20 replays passed. My first fix waited for every store, which
gave repair extra time; a review caught that. The phase now fails a disk of such a machine at once.
