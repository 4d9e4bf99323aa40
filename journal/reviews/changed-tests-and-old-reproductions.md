# Changed tests, and the reproductions of fixed bugs

A model that wrote none of the changes made this review, on 0170f84. It asked whether a bug that release 0.3 had fixed is back, and whether a test has become weaker since 0.3.

## Reproductions

Independent testers (models) wrote a script for each of 69 bugs of release 0.2. The scripts start real processes, and are not in the repository.
Two of the bugs are still open and were left out: `many-uploads-stall-compaction` and `slow-leader-never-hands-over`. The other 67 were absent in 0.3.

**Now 66 are absent, none shows, and `restart-poll-storm` has no verdict.** `upload-cleanup-crash-loop` ran with 60 uploads instead of 208, which tests its memory bound and not its panic.

The data was on tmpfs, except for three scripts, and the machine was overloaded throughout. No script was run on 0.2 again, so this review does not show that each still detects its bug.

Three scripts ended with an unhealthy status or a failed scrub, which their verdicts allow. They were repeated on 0.3:

| Script | Now | On 0.3 |
|---|---|---|
| `damaged-first-batch-seals-empty` | Unhealthy while the damaged headers exist; every object is readable | The same |
| `unmounted-disk-never-rebuilt` | Scrub exits with 1; five copies, and healthy | The same |
| `recover-confirm-loses-write` | The right value, but unhealthy 10 s after four nodes had returned. The script prints no reason. Three further runs were healthy by then | Healthy, in one run |

### The cluster of `restart-poll-storm` lost every leader before its restart

The script splits shards until there are 1,500, and then restarts the nodes. It never reached the restart, and was stopped after 6.5 minutes.
At about 1,480 shards all nine nodes resigned with "no majority answers", and logged no new leader in the remaining four minutes. S3 requests got 503.
A shorter outage at about 800 shards had ended by itself within a minute. The load average was between 88 and 150 on 32 cores.

Each node then used about one core, and had grown from 0.4 to 0.8 GB in three minutes. In a CPU profile of one, 67% was under `Store.update` and 53% under `handleEnvelope`.
The likely cause is that the election messages of all shards saturate the store's one mutex, and expire before they are handled, so that the overload sustains itself.

This was one run.

**On an idle machine** the script then ran three times each on 0.3 and on `4fdfd14`, alternately, and reported "absent" every time. Both grew to about 2,100 shards in 52 s.
They served again after 5, 5 and 5 s, and after 7, 6 and 5 s, with a probe every 2 s. So the collapse needs a shortage of CPU. Whether 0.3 collapses under the same shortage was not compared.

## Changed tests

Of the 1,236 test functions of 0.3, 73 are renamed or gone, and there are now 1,315. No test has gained a `Skip`. The commits below were read in detail,
and so were most of the test files that lost over ten lines. The other replacements were checked only by name.

| Commit | Change | As strict? | Does it hide a bug? |
|---|---|---|---|
| 55f30f2 | An extent whose files all end within its first batch need not have five | Yes, for acknowledged bytes. One complete or damaged file makes the count apply, the timeout is the same, and a health check is new | None was found. The [original failure](../bugs/torn-first-batch-fails-the-repair-test.md) left no logs, so its cause is inferred |
| 8e40d7a | No compaction in the tests that roll back only the journals | The assertions are the same, but compaction no longer runs beside a rolled-back split or merge | It hid a limit that the manual omitted; see below |
| c5c9889 | The loser's bytes are counted by content, not by replica | Slightly weaker: a new copy can offset a deleted one. The failpoint `delete-despite-hold` is still detected, with 2 copies of 5 | No |
| c5c9889 | A refusal of `tyto recover` is awaited, not required at once | Equal in safety: every attempt must adopt and rebuild nothing | No, but a command in those seconds succeeds and does nothing |
| c5c9889 | An interrupted forced recovery is run again | No: in 0.3 it finished by itself | It is a change of the product, and the manual says to repeat the command |
| ceda9aa | The simulation expects a refused start if injected damage took every label | Yes. The refusal is required, not tolerated, and only for injected damage | No |
| b48e8be | Two deferred calls have moved | Yes | No |
| 4f7d0b0 | `t.Parallel()` | Yes. It adds nothing else | No |
| 26c1673 | The copy in `TestCopyIsDisconnectedWhenItsOriginalReturns` answers probes | Yes. Only the original's reachability changes between admission and refusal | No. The product no longer admits a caller that lacks the probe method |
| 312340b | One table replaces the tests of independent rebuilds | No; four checks were lost | None of the four found one |

### Restored

Each passed 13 runs, and one with the race detector. None was seen to fail on a mutant.

| Lost check | Now in |
|---|---|
| A node of the losing side never answers 404 for a key of a bucket that both sides created | `TestForcedRecoveriesEndWithOneHistory/CompetingRecoveries` |
| A shard that the winner has split off gets its voters. The table split only on the losing side | `TestForcedRecoveriesEndWithOneHistory/WinnerSplitsAShard` |
| The superseded map is more than 16 versions ahead, which is beyond the nonces, and the winner keeps its access key. The successor created 3 keys, not 64, and the winner had none | `TestGatewayOfAnEarlierRecoveryDoesNotChangeTheMap` |
| The dry run says that writes may be lost after a restore of four old nodes | `TestRebuildOfTheRootShardFromOldDisksReusesNoID` |

### Not restored

- `TestOperatorKeepsTheHistoryOfOneReturningVoter` has lost its two cases with 12 nodes, because the product has lost the ability: the kept nodes must now hold every range. The manual says so.
- `TestRebuildKeepsTheRangeOfADivergedShard` restarts the origin once, where its predecessor did so three times. The recovery now succeeds at the first attempt.

### A rollback of all journals after compaction

To see what 8e40d7a avoids, a temporary test wrote two objects, saved the journal disks, overwrote one object, let compaction run for 90 s, and restored only the journals. In both of two runs:

- The object that compaction had moved gave 500, and was readable again within 45 s.
- The overwritten object still gave 500 after 105 s, since the bytes of its restored version had been reclaimed.
- The status was unhealthy at each of four samples, and reported a lost block from the second on. No answer was wrong.

That is a reported loss after a fault beyond the guarantees. Their table said only that the shard serves without the write, and now states this too.
