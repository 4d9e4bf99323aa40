# Independent test of the write and byte paths

A tester (a model) that had not written the code read the changes since `ec9f65f` to appends, relays, sealed data, the schedulers,
slices, segment rows and commit batches, and then ran nine real servers on four shared cores. **No acknowledged write was lost or had
too few copies, and no byte was wrong.** The build was `21bcdf2`; the power loss and the upgrade were repeated on `d712fe2`.

## Method

The servers ran in a network namespace on an address that is not loopback, so that the link scheduler of `21bcdf2` was active. Clients wrote 100 bytes
to 7 MiB, and compared whole objects and ranges around the boundaries of blocks. An audit searched the extent files for every 64 KiB block of each
acknowledged object, and required two disks in each of two zones. It can fail: after one power loss it reported 1,854 of 2,034 blocks with the
failpoint `skip-extent-fsync`, and 143 of 2,008 with `acknowledge-three-copies`.

| Trial | Result |
|---|---|
| 10 power losses of all nodes (ext4 on loop devices), amid slow disks and pauses that caused hedges and bypassed relays | 13,805 objects pass the audit before the restart, and have five copies at the end |
| Lazy unmounts of three disks, four full file systems, power losses of single nodes, a zone paused for 7 s, half of the disks at 2 MB/s | No PUT fails, and each phase passes the audit |
| Bit flips in all replicas but one, at different replicas for each block | 1,179 damaged reads are detected; all ranges and objects are correct |
| 4 kills of all nodes while appends are written in pieces; in three, a zone stays down for the read-back | All readable. Scrub succeeds, and compaction frees the torn extents |
| A TCP proxy before each RPC port resets, stalls, flips a bit or drops bytes: 461 times, and 304 with the race detector | 7 large PUTs get 503. No damaged byte is stored or returned, and no race |
| `tyto bench` with 4 KiB to 6 MiB and pauses, with the race detector | No error, no race |
| 2 rolling upgrades from 0.3 under small and large load, each followed by a drain | No request fails on another node, or during the first 6 s of the drain |
| Parts of 260 MiB: one replaced by a short one, one not selected; a repeated completion, a self-copy, compaction and a restart | Ranges and part numbers are correct, and the unused parts are freed. The answers stay correct with the layout cache of `158a9ff`, also across its windows |
| 4,000 uploads complete while compaction moves their parts | All readable after the old extents are deleted |

## Findings, neither of which is fixed

**The link scheduler collapses with an MTU of 60,000 on a limited link.** With `tbf` at 2 Gbit/s, a lone PUT of 8 MiB takes 0.18 to 0.20 s on `ec9f65f`, and
0.16 to 3.2 s with link windows (three runs). With an MTU of 1,500 or 9,000 it takes at most 0.32 s. A trace shows the window at its minimum and pauses of 50 ms. A write of 256 KiB ends in less than
one segment, whose acknowledgment the receiver delays, so the sender appears to measure its own pause as a queue. Not pausing after a short write
still gave 0.2 to 1.4 s, so that is not the whole cause. The scheduler now needs `--schedule-links`.

**Stalled clients can exceed a small memory limit.** With `--memory-limit 256MiB`, 750 stalled downloads and 750 stalled uploads on one node raised its resident memory to 278 and 373 MiB
(two runs). It answered every PUT with 503 while they stayed, as the manual describes, and recovered within a second of their end.

## Changed tests

| Test | Judgment |
|---|---|
| `coherence/cache_test.go` | As strict. `storeVersion` returns the second read's entry, and a new test covers the first |
| `simulation/deletion_hold_test.go` | Stricter: a hold that keeps an intact node now fails |
| `TestUploadWithManyPartsIsReadInPages` | As strict: the read by range still compares every segment, and that by index compares an exact summary |
| `TestClientsWithoutProgressTimeOut` | The same assertions, with `ClosedWindowTimeout` at 1 s. By default a client that reads nothing now stays for 16 minutes, not 30 s |
| `TestFullQueueShedsWritesAtOnce`, `TestQueuedCommandIsPolledBeforeItIsSent` | As strict. The first still requires the exact number of refusals |
| `promises/copies_test.go` | Exempts only bodies that it finds in a sufficient set of fragments |
| The models in `internal/flow` | They catch 12 of 13 mutants. The slowdown rule of `finishPiece` has no test. The latency bound of the disk "high latency" also holds without pieces. `TestDelayThatOthersCauseDoesNotStarveAConnection` requires a share of 0.02 where the code gets 0.67 to 0.98, so it catches the removal of probes only narrowly, at 0.019 |

## Not tried

Packet loss and delay (the kernel has no `netem`), `ss -K` (it refuses that, so the proxy made the resets), S3 over TLS, a completed object with thousands of parts,
the order of urgent repairs, and the removal of segment rows ten minutes after an overwrite. Deferred Raft appends ran under these loads, but the journals were not searched.
