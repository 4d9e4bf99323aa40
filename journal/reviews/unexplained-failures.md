# Failures that earlier runs left unexplained, and a long record

An independent tester (a model) tried to reproduce three observations of [the promise test](../decisions/promise-test.md) on real processes.

| Observation | Attempt | Result |
|---|---|---|
| A returning replica lengthened a sealed extent, with no rollback | Delay what one zone sends by 15 s, and PUT through it | Reproduced once. The added bytes held only a PUT that had got 503: its batch had reached only its own zone |
| Scrubs removed replicas that nobody had traced | List the files before and after a scrub | All were empty fence files: 120 of 120, and 115 of 115. They are no longer counted as orphans |
| A scrub repaired a replica after a pause | Pause eight nodes for 20 s during a scrub, three times | Not reproduced in two runs |

The 503s of 120 nodes were [tried later](../measurements/planned-changes-at-scale.md). Three of the [faults that were fixed on an inferred cause](rare-faults.md) [were reproduced](inferred-extent-faults.md) too.

## The remaining observations

A developer (a model) tried these on commit `667b28f`, on a machine that other tests shared. No product code changed. The original runs left no disks or logs, so a reproduced symptom does not prove their cause.

| Observation | Attempt | Result |
|---|---|---|
| The promise test's `rebuild` episode [failed once](../decisions/wider-fault-checks.md#detection), and another run [hung for 30 s](../decisions/promise-test.md) | Seeds 1, 3, 5 and 7 with `-episodes rebuild -duration 2m`, disks in memory | Not reproduced: all four passed. That says little about the hang, which was in reads and writes of real files, and stays unexplained |
| [Seed 302447](../decisions/wider-fault-checks.md#the-long-runs) found no journal store while the status was healthy | Replay it 8 times with the former indexing | All passed |
| The same | Restart a node with an empty journal disk, and poll the status every 10 ms | Without voters it was healthy during the 1 s without a store, 6 of 6 times. With voters it never was, in 6 restarts. So the inferred state exists, and no shard lacks a voter in it |
| A revocation reported an unknown key | Lose the reply, and stop the controller after it has revoked the key | The former rule gives "does not exist", and today's succeeds (`TestRevocationSucceedsIfItsReplyIsLostAsTheControllerChanges`) |
| An admin POST got EOF after a resume | Pause a real node for 11 s, send POSTs on 20 idle and 20 new connections, and resume it | Two idle ones were reset, and no new one. With a shared transport, `TestClientSendsNoRequestOnAnIdleConnection` gets the EOF |
| A store was [still locked 40 s after `ENOSPC`](../decisions/simulation.md#bugs-found) | Fill the disk during a compaction of 16 MB, and close the database | 20 s of virtual time with the former rule, and under 1 s today (`TestDatabaseClosesPromptlyIfTheDiskFillsDuringACompaction`) |

The [rules whose removal random faults rarely detect](../decisions/simulation.md#what-it-can-detect) were measured again, with seeds 1 to 20 of the simulation.

| Failpoint | Failed seeds of 20 | Directed test |
|---|---|---|
| `vote-below-floor` | 1: seed 7 lost a write, and passed three times without the failpoint | Detects it |
| `serve-during-earlier-lease` | 0 | Detects it |
| `renew-after-gap` | 0 | Detects it |
| `read-after-read-lease` | Not measured again | Detects it |

So the evidence for these rules is still their directed tests. No fault was added to the simulation, and [its limits](../../docs/testing.md#limits) remain.

## A record of 42 minutes

Another independent tester (a model) ran 18 storage nodes and two gateways of commit `f4d51c9`, in mixed coherence modes, through 200 faults. Its checker, now
`test/record`, fails on release `b42705b` within 75 s. The machine's load average reached 872 on 32 cores.

| Of 1,094,774 requests on 16,037 keys | Count |
|---|---|
| Wrong answers or lost writes found | 0 |
| Keys whose check for linearizability timed out | 20 |
| 503s during a tolerated fault | 20 |
| Self-copies that took about 6.5 s | 2 |
| Failed or slow requests during stalls of the machine | 3,556 |

So the checker's verdict was a failure. The load of the machine is the likely cause of the 503s, but that was not shown.

It was repeated on `0ddb12e` with the disks in memory and a raised CPU priority: 30 minutes, 201 faults and 3,622,647 operations. No request failed or was slow during a tolerated fault.
Its two failures came from the checker ([concurrent reads](../bugs/record-concurrent-reads.md), [deleted fences](../bugs/record-deleted-fences.md)); for the second that is inferred.
A third record, of `873acb7`, [passed](../../docs/guarantees.md#results). At its end 348 MiB of extents remained, of which 58 MiB were exempt. The rest was in files that the check ignores:
those of at most 1 MiB, or with fewer than four copies. Nobody examined them.

## 2,000 new seeds

Seeds 500000 to 501999 of the simulation ran on commit `3ce7e83`, with a fault phase of 16 s. 1,998 passed, and none reported a loss or a stale read.
Seeds 500634 and 501008 stopped early, because the simulation requires every start to succeed and a node refused with "no disk is usable".
Both seeds draw the damage `failed disks`, which can hit both disks of one node, and such a node [must refuse to start](../bugs/faulty-disk-stops-start.md). So the test was wrong.
The simulation now requires that refusal if it has failed all of the disks itself, and leaves the node down until they are replaced
(`TestNodeWithoutAUsableDiskStaysDownUntilItsDisksAreReplaced`). The first version also excused disks that the node had marked as failed; an independent check caught that.

## A setup that failed once

`TestRolledBackZoneLosesNoWriteThatAReachableVoterHolds` once failed before its fault: a voter of zone b had already applied the write that the test needs to be unapplied.
That did not repeat in 1,253 runs. Probably another message of the new leader carried the commit index at the same instant, which is correct.
The setup now restores the old value and writes again in that case. The assertions are unchanged.
