# Failures that earlier runs left unexplained, and a long record

An independent tester (a model) tried to reproduce three observations of [the promise test](promise-test.md) on real processes.

| Observation | Attempt | Result |
|---|---|---|
| A returning replica lengthened a sealed extent, with no rollback | Delay what one zone sends by 15 s, and PUT through it | Reproduced once. The added bytes held only a PUT that had got 503: its batch had reached only its own zone |
| Scrubs removed replicas that nobody had traced | List the files before and after a scrub | All were empty fence files: 120 of 120, and 115 of 115. They are no longer counted as orphans |
| A scrub repaired a replica after a pause | Pause eight nodes for 20 s during a scrub, three times | Not reproduced in two runs |

The 503s of 120 nodes were [tried later](planned-changes-at-scale.md). Not tried again: the single failures of the promise test's rebuild
episode and of [seed 302447](wider-fault-checks.md#the-long-runs), and three of the [faults that were fixed on an inferred cause](rare-faults.md). The other three [were reproduced](inferred-extent-faults.md).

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
Its two failures came from the checker ([concurrent reads](record-concurrent-reads.md), [deleted fences](record-deleted-fences.md)); for the second that is inferred.

## 2,000 new seeds

Seeds 500000 to 501999 of the simulation ran on commit `3ce7e83`, with a fault phase of 16 s. 1,998 passed, and none reported a loss or a stale read.
Seeds 500634 and 501008 stopped early, because the simulation requires every start to succeed and a node refused with "no disk is usable".
Both seeds draw the damage `failed disks`, which can hit both disks of one node, and such a node [must refuse to start](faulty-disk-stops-start.md). So the test was wrong.
The simulation now requires that refusal if it has failed all of the disks itself, and leaves the node down until they are replaced
(`TestNodeWithoutAUsableDiskStaysDownUntilItsDisksAreReplaced`). The first version also excused disks that the node had marked as failed; an independent check caught that.
