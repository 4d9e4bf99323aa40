# Restoring the strictness of the tests

An independent reviewer (a model) listed tests that earlier commits had shortened or eased. This file records what was restored, and what it costs.

## Fewer cases

| Test | Before | Now |
|---|---|---|
| Repair's random faults | 8 seeds | 20 |
| The journal's random faults | 3 seeds | 4 |
| `TestDivergedZoneKeepsItsDataAndReportsIt` | 3 restart cases | 8 |
| `TestMinorityOfTombstonesFarAheadChangesNoOtherKey` | 6% of the tombstones ahead | Also one fewer than the others, at both eviction thresholds |

## The simulation's operator

`recoverAfterReboots` ran `tyto recover` at once, and for up to 3 minutes, whenever a zone was lost and any machine had rebooted. That could hide
an outage that should have ended unattended, even after a later restart that kept every marker. It also missed an outage that does need an operator:
in seed 501998, with a fault phase of 16 s, two journal disks failed and then five machines lost power.

The shards now get 30 s without the command, and that time counts towards the 30 s in which the gateways must serve. The command then runs only if every lost shard
has two or more absent voters, and no majority that has neither rebooted nor been rolled back. The test's own record says which machines have rebooted.
A first version decided at once, but a store that is still opening looks absent. Seed 501998 passes.

## Eased assertions

| Test | Change |
|---|---|
| `TestDefectsAreReported` | The first wrong answer decides again. Only a stale read may first show as a wrong result of a condition, and it must still be reported as stale. |
| `TestCacheKeepsHotBlocksThroughAScan` | 19 of 25 trials must pass, where 3 of 5 did. The library seeds its sketch randomly, so one trial cannot decide. |
| The roster tests' wait of 3 s | Kept. It precedes the fault and [made a mutant's detection reliable](deterministic-mutants.md). |
