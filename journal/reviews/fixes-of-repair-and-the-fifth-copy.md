# Repair, decommission, space, the fifth copy and the advice on disks

A model wrote this. Tested commit: 4228f8c9, on 9 to 12 processes on a saturated machine. Each run below was made once unless a count is given.
**No run lost an object or returned a wrong byte.**

## Finds

Each showed in 2 of 2 runs, and not in its one control run.

| Name | Effect |
|---|---|
| `writes-skip-fifth-copy-after-zone-recovers` | After a slow zone recovers, writes do not wait for the fifth copy: 113 of 113 had four, with a healthy status. By the code it lasts up to 30 s |
| `decommission-advises-deleting-recoverable-objects` | The refusal advises deleting objects that the return of other nodes makes readable |
| `rewritten-extent-reported-as-unreadable` | After a rewrite, a zone and a disk give a false critical "Some data has no reachable copy" |

## What was tried without a find

- **Decommission under writes, 4 runs:** a dead node with a zone down; two nodes with a rewrite and a zone down; a rewrite with three nodes dead; a rewrite during random kills and pauses.
  Every command ended. The removed disks were erased, and `inspect`, `lost` and `scrub` ran. Status became healthy, and all objects survived a zone and two disks afterwards.
- **A failed disk returns with the only copy:** all nodes crashed, ten disks were replaced by empty ones, and the others lost their last writes.
  For 100 s the status said "Erase no disk", and a decommission was refused. After the disks returned, all 24 objects were intact, encoded ones included.
- **Overwrite on disks with no free byte:** flipped bits in all 12 fragments, a swapped file, a misplaced sector, and two zeroed files with a kill 0.7 s into the scrub. All were restored byte for byte.
- **Space:** a decommission with a rewrite, with 50 MiB above the reserve on each 4 GiB disk. All 320 PUTs got 200, and every object stayed readable. It had not ended after 330 s.
- **Copies at the acknowledgment,** by file sizes, for 3 kB to 600 kB bodies, parts and copies, also through a gateway-only node:

| Fault | Writes with four copies |
|---|---|
| None; all disks 20 ms; two stalled disks; after a zone's pause or restart | 0 of about 2,900 |
| One node's disks 80 ms slower; one node's disks full | 2 of 577; 3 of 917 |
| One zone's disks 40 ms slower | 383 of 426, as documented |
| A zone paused or killed | All |

The metric was never below these counts. It was not checked which bodies were forwarded.

## Changed tests (by reading; none was run)

| Test | Verdict |
|---|---|
| `writeTwoBatches` | As strict. The fifth file is now empty and was absent, so its users no longer cover a missing file. Tests that waited for five copies now assert them at once |
| `TestTimeUntilTheFifthCopyIsBounded` | As strict: the same limits from the acknowledgment, and a lower one without a fault |
| The random-fault test of internal/repair | As strict: the same seeds and draws. A truncation replaces the natural lag |
| `TestI14OldSealTime…` | Rightly removed, since no clock decides that wait any more |
| `TestI10ExtentIsKept…` | Drops the seven days, as intended. It still requires the row to stay until a reference scan. It does not return the failed disk; the run above does |
| `TestColdExtentsAreMergedEncodedAndCompacted` | Narrower: a stub (`rewrittenID`) now requests the rewrite, so it no longer shows that a draining node causes one |

## Leads left

- In a cluster without a free byte, a deleted fragment was not rebuilt within 40 s, although its space was free. The code intends that, but damage should still be repaired.
- The decommission of the space run made no progress for 3 min, although the real free space seemed to suffice. The map ignores changes under 1/16 of the free bytes, which may be the cause.
- `BorrowedBytes` is only in memory, so a restart during a compaction may make a disk full.
- The refusal of a decommission counts an extent once for each disk: it said 2 extents where `tyto lost` said 1.
- Not tried: deletions in a full encoded cluster, the snapshot window under pressure, a restore across a rewrite, a decommission under a deletion hold or with nodes of 0.4, the console in a browser.
