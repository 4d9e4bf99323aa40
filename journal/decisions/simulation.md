# The whole-cluster simulation

## Problem

Each package has fault tests against fakes of its neighbours, and the tests with real processes manage a few faults
a minute. Neither reaches the states in which a split, a voter replacement, a repair and a restart overlap.

## Choices

| question | options | choice |
|---|---|---|
| Determinism | Rewrite the nodes as single-threaded state machines, or run the real goroutines under `testing/synctest` | `synctest`. It runs the production code, Pebble and TLS included. The price is replay: one failure below did not come back in four runs of its seed, and was diagnosed from its saved log. |
| Lost and duplicated messages | Skip TLS in the memory network, or inject above TLS | Above TLS, in the receiver. Handshakes are 13% of a seed's CPU, and the code path is the real one. A lost request fails its call, as a broken TCP connection would; dropping it silently would hang callers in a way that TCP cannot. |
| Memory disk | Pebble's `MemFS`, or our own | Our own. `MemFS` cannot truncate and copies the whole file on every sync. |
| A crash | Make the old process's disks fail, or give the new process a copy | A copy. The old process loses its network first and closes at its own pace. Its results after the crash are discarded, since its own `fsync` may be one of their acknowledgments. |
| Isolation of seeds | Parallel subtests, or a process each | A process each, so that a panic or a deadlock names its seed and ends no other. |
| Which faults | All kinds in every seed, or a random subset | A subset, so that some seeds run long enough without restarts to reach repair and compaction. |

A seed costs about 8 CPU-seconds. The profile is flat (the largest item is `memmove` at 6 to 8%), and `GOGC=400`
changed nothing (10.2 s against 10.5 s, with twice the memory), so it was left at that.

## What did not work

- **Slowing every file.** Virtual time stands still while any goroutine waits for a mutex. `pebble.Open` holds one
  across I/O, and 1 of 140 seeds hung there. Exempting that function by a stack check held until disks got a base
  latency; then 4 of 140 hung in write stalls. Pebble's files are now exempt by path.
- **Zero-latency disks.** The first version synced in no virtual time, so no scheduled crash could fall between a
  write and its sync. Three seeds of four now have a latency.
- **Restarts after the loss of a zone and a journal disk.** Five of the first six failures were this: five voters
  remain, and a restarted one needs five *others* (I3). It is a limit of the design, so that damage now excludes
  restarts until the voter is replaced, and then restarts everything.
- **Stopping a process.** Goroutines cannot be frozen, and blocking them in `Clock.Now` would block holders of
  mutexes. A pause holds the node's traffic instead, and a separate fault advances all clocks without firing timers.

## Bugs found

None was a wrong answer to a client. Three came from one check: once the
status is healthy, destroy a zone and a disk again and cut all power. It turns latent damage into a failure.

| seen as | cause | fix |
|---|---|---|
| No root leader after a zone loss | Four seconds of `ENOSPC` made a node discard its intact journal store, which cost every shard a voter. Inferred from the log's timing; the regression test shows the discard. | Reopen for two minutes first |
| A disk refused at restart | Both copies of its label were corrupt, and nothing read them while the node ran | Verify and rewrite them every 30 s |
| A store corrupt at restart, after clean scrubs | Pebble's reader takes any damage in the last 32 KiB of the manifest for an unfinished record | Scrub compares with the synced length |
| A new shard without a leader, for ever | A split committed on the five survivors of a zone and a disk. Each new replica waited for five others. | A replica skips recovery if the split is newer than anything that its store could have seen before it started |
| That shard's cluster was reported healthy | A shard enters the directory only when it has a leader, and the status did not look for gaps | It does |
| Unhealthy for minutes after a disk failure | A writer forgets an extent's row if the call that creates or deletes it fails, and repair waited for the live writer | Repair stops such an extent after 45 s |
| A store that could not reopen after 57 ms of `ENOSPC` | The old database still held its lock 40 s later. Every read of a failed store slept 5 ms, and `Close` waits for compactions. Not reproduced; a stack from another seed showed that wait. | The read fails after the sleep |

My first fix for the last one slept only after reads that fail. A compaction that fails on a checksum has no such
read, so it spun, and 5 of the next 280 seeds hung.

Three more were replicas and extents that stayed stuck. Two are in `splits-and-merges.md`. In the third, a dead
writer's last batch was unreadable although it lay inside the sealed length. The log fits this sequence, which a test
reproduces: the batch reached one zone only, because the other's disks were full; repair sealed at the longest
replica; that disk failed. Nothing acknowledged was lost, but the extent could be neither repaired nor compacted.
Sealing at the second-shortest replica would avoid this, and would lose data to two truncated files, so the seal
now copies the longest replica's end first.

## 5,000 seeds

Seeds 10001 to 15000, on 40 machines of 8 cores, took about three minutes. 4,998 passed. The other two were the last
two bugs above; neither gave a wrong answer or lost a write. After their fixes, all 5,000 passed on commit `2924f88`.

| in all seeds | count |
|---|---|
| Reads served under a key lease; invalidations | 3.5 million; 413,000 |
| Extents sealed; deleted by compaction | 862,000; 830,000 |
| Replicas completed by repair; found damaged | 376,000; 6,750 |
| Slowest request around the loss of a leader or a zone | 1.31 s (next: 1.01 s) |

## What it can detect

The simulation with one rule removed, on seeds from 1 to 140. Batches that had not ended after about 80 s were not
counted.

| rule removed | seeds with a history that is not linearizable |
|---|---|
| I2, deduplication | 14 of 35 |
| I3, the recovery floor | 0 of 105 |
| I4, the wait for earlier leases | 3 of 105 |
| I4, applying an entry of the new term | 4 of 105 |
| I5, sharing only unsent validations | 15 of 140 |
| I6, a session lease 1 s too long | 38 of 70 |
| I7, waiting for holders | 42 of 70 |
| I8, ignoring a renewal after a gap | 0 of 105 |
| `fdatasync` of logs and extents | 50 of 140; the other 90 failed another check |

The two zeros need a coincidence that random faults rarely make, such as a rollback of the one voter that completes
both majorities. For those rules the evidence is the directed tests, which `test/mutation` checks.

## The race detector and virtual time

`go test -race ./internal/node` died with SIGSEGV inside ThreadSanitizer, on a system stack in a bubble, and
one simulation seed had aborted there before. No race was reported. In `runtime/time.go`, all timers of a bubble
share one race context, which two threads can use at once; golang/go#78156 reports the same abort. CI
therefore runs the race detector with `-cpu 1`. Retrying was rejected, since it would also hide real races.
