# Restoring the strictness of the tests

An independent reviewer (a model) listed tests that earlier commits had shortened or eased. This file records what was restored, and what it costs.

## Fewer cases

| Test | Before | Now |
|---|---|---|
| Repair's random faults | 8 seeds | 20 |
| The journal's random faults | 3 seeds | 4 |
| The simulation's fault phase | 16 s | 20 s |
| `runInCluster` of `object`, `metadata/client` and `compaction` | `lease` mode | Also `quorum`, except for `TestCachedGetDoesNotAllocate`, which needs a key lease |
| The memory of a 1 GiB object | A cache of 16 MiB | Also 64 MiB |
| `TestDivergedZoneKeepsItsDataAndReportsIt` | 3 restart cases | 8 |
| `TestMinorityOfTombstonesFarAheadChangesNoOtherKey` | 6% of the tombstones ahead | Also one fewer than the others, at both eviction thresholds |

## The simulation's operator

`recoverAfterReboots` ran `tyto recover` at once, and for up to 3 minutes, whenever a zone was lost and any machine had rebooted. That could hide
an outage that should have ended unattended, even after a later restart that kept every marker. It also missed an outage that does need an operator:
in seed 501998, with a fault phase of 16 s, two journal disks failed and then five machines lost power.

The shards now get 30 s without the command, and that time counts towards the 30 s in which the gateways must serve. The command then runs only if every lost shard
has two or more absent voters, and no majority that has neither rebooted nor been rolled back. The test's own record says which machines have rebooted.
A first version decided at once, but a store that is still opening looks absent. A second asked a random node for the lost shards, and
failed in seed 81, where that was a gateway that could not join. Both seeds pass.

## Eased assertions

| Test | Change |
|---|---|
| `TestDefectsAreReported` | The first wrong answer decides again. Only a stale read may first show as a wrong result of a condition, and it must still be reported as stale. |
| `TestCacheKeepsHotBlocksThroughAScan` | 19 of 25 trials must pass, where 3 of 5 did. The library seeds its sketch randomly, so one trial cannot decide. |
| `TestFenceFilesOutlastTheEpochOfTheirExtentAndAreThenRemoved` | It compares the fences of sealed extents. Those must now include every extent that was fenced before the restart. |
| The roster tests' wait of 3 s | Kept. It precedes the fault and [made a mutant's detection reliable](../decisions/deterministic-mutants.md). |

## The promise test

**Repair.** A round restarted every node before its scrub, and accepted skipped replicas. It now first corrupts one more data disk and requires, without a restart,
a scrub that repairs, fails and skips nothing, and five copies on the disks. The restart and its checks follow.

**Plain `tyto recover --confirm`.** Since the marker, five restarted voters elect a leader, and five rebooted ones need `--assume-intact-disks`, so no episode ran the plain command.
A new episode pauses four voters and separates the other five, which stay restored. It runs last, so each seed keeps the schedule of its first round.
It also keeps the origin cut off while the old voters return, which `rebuild-without-fence` needs to lose a write. It detected that mutant with each of seeds 1 to 4.
Both changes together add about a minute to a round on a busy machine.

Two attempts rebuilt nothing. The first healed the faults 0.5 to 1.5 s after the start of the command, whose survey waits up to 2 s for paused nodes. The second waited as long as the
previous survey had taken, which varies from 0.9 to 2 s. A link delay of a minute worked, but held a snapshot for that long; it is 20 s.

The test still loses no extent row. The simulation does.

## The race detector

`node/fence_test.go` and `node/needed_store_test.go` now run under it, for about 15 CPU-minutes. The two cases of `TestShardRecoversAfterItsJournalDisksWereFull`
with 18 nodes do not: the test had not ended after 10 CPU-minutes. Servers built with it run `test/s3api` and three tests of `test/cluster` with several threads.
None reported a race. The tests in virtual time still need one thread.
