# Independent test of relays, forwarded bodies and default erasure coding

A tester (a model) that had not written the code read the changes from `e64e8bd` to `56d8a7c` in the default paths of GET and PUT, and then ran
`b361745` as real servers on four cores, with the disks in memory. **No read was stale, no byte was wrong, and no acknowledged write was lost or applied twice.**

## Method

Each key had one sequential writer, which chose a random node for each request; half of these writers used `If-Match`. A read had to return at least the newest version
that had been acknowledged or read before it began. Two keys had overlapping readers, and `--roster-read-rate 5` gave them relays. In a bucket with versioning, each acknowledged PUT
had to be listed exactly once and in order. Further keys were created once with `If-None-Match`, and read at the end.

The checker can fail. With the failpoint `join-sent-relay-request` it reported 35 violations, and with `renumber-forwarded-write` 84; the same faults without a failpoint gave none.
The second failpoint went unnoticed while the leader paused for only 170 ms, since a gateway waits 300 ms for it. Pauses of 270 to 480 ms gave 11 violations.

## Trials

Each ran once. Together they had 185,000 acknowledged PUTs and 427,000 checked reads.

| Trial | Paths that the counters or logs show | Result |
|---|---|---|
| 12 nodes. A leader gets slow links, is paused or isolated with a stopped clock, or is killed; two zones stop their clocks and pause in turn; all nodes are killed | 18,000 forwarded bodies, 26,000 relayed reads, 133 MiB encoded | Correct |
| Journals delayed by 200 ms, and in another run a leader paused for 270 to 480 ms, so that both a leader and a gateway store a body | 13,400 forwarded bodies | No duplicate version, no false 412 |
| Five of nine nodes, with the leader, pause with stopped clocks. `tyto recover --accept-data-loss` runs, writes continue, and the five resume. The writers waited during the recovery | 22,000 forwarded bodies, 19,000 relayed reads | Correct. The five are reported as diverged in one shard of the extent table |
| Rolling upgrade of 12 nodes from 0.3, with three pauses of a leader, splits and stalled downloads | 3,600 relayed reads, but only 107 forwarded bodies | Correct, and no 5xx |
| 21 nodes and a new bucket under `tyto bench`, with nine kills and pauses of leaders | 614 steps of shard actions, 401 snapshots, 72 early flushes | Correct; every shard ends with nine voters |
| Eight simultaneous uploads of up to 9 MB to one node with AVX-512. Downloads stall for 1 to 7 s while their keys are overwritten, also with TLS and ranges. Disks at 3 MB/s, and a paused zone. The read-back begins with a zone and two disks down | 55 reads left a busy disk | Every ETag is right, and all 217 stalled downloads complete |
| The same with SSE-S3 and a snapshot window of 30 minutes | 12 MiB encoded | All 166 stalled downloads complete |

## Read, and found sound

- The two attempts of a forwarded write name different extents, so a fence can refuse only one. A session records refusals too, so the other cannot apply later.
- The leader's record cache takes the rows that `Apply` writes, and not the proposed ones, so it never has the location of the attempt that lost.
- Compaction takes the unused copy for the source of a move. At worst it copies identical bytes once more.
- A relay always returns a whole record, so a gateway never takes its reply for a confirmation of its own cached one.

The guarantee for slow downloads omitted that only 256 connections of a node may wait behind a closed window. It now says so.

## Changed tests

| Change | Judgment |
|---|---|
| `ec02a7a`, `TestLargeSnapshotIsPacedInBoundedMemory` | As strict. A sender that keeps its files, one that loads the shard first and a receiver that keeps its files grow the heap by 140 to 180 MB, with and without `synctest.Wait`; the limit is 67 MB. Neither version detects 128 MiB that is allocated and dropped without a wait. Two runs each |
| `50f4ee3`, the fault harness | No promise's assertion or timeout changed. Only the corruption request may take 10 minutes in place of 30 s. Two promise rounds lose the latency of a real disk; the round with nine nodes keeps it |
| Modes of the simulation | Weaker for `lease`, which now has one seed in five in place of two. The default mode has three in place of one |
| `growth_test.go`, `planner_test.go` | Stricter: the power loss can strike during a copy, and I1 is checked after every step of an action |
| `WriteHashed`, `waitUntilEncoded`, the promise test with `--snapshot-window 0` | As strict |
| Tests of views, read indexes, link windows and `IsCongested` | Deleted with their code |

## Not tried

Power losses, real disks, the race detector, full disks, `lease` mode, a restore from snapshots within the window, the end of a retention, and more than 256 stalled
downloads. No fault was timed to a step of a voter move. No counter shows that MD5 lanes or row hints were used.
