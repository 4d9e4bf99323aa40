# Review of read rounds and views

The review looked for a stale GET, HEAD, 304, 404 or LIST, and for the use of a revoked key, in the default mode and in `views`.
It found no wrong answer within the guarantees. Every finding came from reading the code.

## Findings

| finding | mode | evidence | outcome |
|---|---|---|---|
| The sessions of a dissolved group kept naming it. After the holder and its three witnesses had failed, 20 s apart, every PUT of the leased key got 503. | `views` | 12 nodes in virtual time; passes without the lease | Fixed: `TestWitnessesThatFailOneAfterAnotherBlockNoWrite` |
| A new leader that already waited for a silent group kept waiting in a new incarnation. | `views` | Metadata servers with `SetIncarnation`, not a whole `tyto recover` | Fixed: `TestForcedRecoveryEndsTheWaitForASilentGroup` |
| After a forced recovery, an excluded leader with a stopped clock, a gateway and its witnesses gave a stale GET and LIST. | `views` | As above | Not changed, since the recovery overrides that wait. It is now an assumption. The mode was later [deleted](../decisions/views.md#removal). |
| After the first fix, the mutant `remove-group-without-closure` survived 30 of 30 runs. | test | | `TestV3RemovedGroupWithoutASessionLosesItsLease` |
| A busy leader deferred its appends to followers that read by index. | default | Reading only; it affects speed | Fixed |

## Runs without a wrong answer

| run | faults | size |
|---|---|---|
| Metadata servers and gateways in virtual time: `quorum`, `views`, and servers of all four modes together | A transfer, split, merge or voter move, and then a leader and up to three nodes behind a two-way, one-way or lossy partition, with stopped clocks in any zones. Gateways that reach only that side and their witnesses. Restarts with an old disk. | 240 seeds, 3.3 million checked lookups, and listings |
| The simulation, with clocks that stop in any zones, in `quorum` and in `views` | Its own | 22 of 24 seeds each. The other two stopped every gateway, which the workload does not support. |
| 12 processes, upgraded from 0.3 in random order: `quorum` to `quorum` or `views`, `lease` to `lease` or `views` | Up to two nodes killed, paused or isolated, most with stopped clocks, during and after the upgrade. Eight revocations under those faults. | Five runs of about 36,000 checked reads |
| `TestPromises` on 12 nodes, with `--coherence views` and with `--roster-read-rate 1` | Its own | One round each |
| A revocation while a gateway with a stopped clock holds a key lease in a view | Partitions from the controller, and from all but its witnesses | Three runs in virtual time |

The first run reported stale reads with the failpoints `read-index-without-round`, `keep-lease-id-across-views` and `trust-unconfirmed-view`.
It missed `cache-overwritten-record` in one seed, because each key has one writer.

## Changed tests

| test | strictness |
|---|---|
| `TestQuorumReadsOfAHotKeyDoNotGrowWithReaders` | Its lower bound fell from 90% to 50% of the limit. The upper bound, which its name promises, is tighter relative to the limit, which has doubled. |
| `TestWritesSucceedAfterARollbackOfManyEpochs` | Its setup waits for readiness instead of health. The checks after the rollback are the same. |
| The mutant `count-lease-from-reply` | Its new test kills it in 10 of 10 runs, and must report a stale read. |
| The simulation's modes | `lease` has two draws of five instead of three. The default mode still has one, and clocks still stop in one zone only. |
| The other changed tests of `journal`, `coherence` and `metadata/client`, and those of DeleteObjects, the drain of a learner and the split load | As strict as before |

## Not tried

One-way partitions during an upgrade, two processes of one witness, a whole forced recovery in `views`, and more than 22 nodes.
