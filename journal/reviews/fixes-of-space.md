# Independent test of the account of space

The tester is a model. The machine was overloaded throughout (load 100 to 470), and a machine-wide out-of-memory kill ended some runs. No run gave a wrong byte.

## Finds

| Directory | Summary |
|---|---|
| `merged-encodings-exhaust-reserves-of-full-zone` | Encodings of merged new data take a full zone to the journal's reserve. Deleting half of the encoded data then frees nothing, and PUT keeps getting 507. |
| `decommission-overshoots-move-reserve` | A decommission leaves 0.3 to 1.1 reserves instead of 1.5. |

## Runs without a find

Nine or ten nodes, two ext4 disks each, erasure coding, the default snapshot window. Each run filled the cluster until 507, deleted 35%, went on writing for 2 to 3 minutes,
deleted 33%, read every acknowledged object twice and ran a scrub. One run each.

| Trigger | Objects intact | Free MiB per disk, full and at the end |
|---|---|---|
| Writes and deletions only | 314 of 314 | 10, then 27 to 30 |
| Nodes and zones killed every 5 to 20 s | 263 of 263 | 10, then 27 to 32 |
| Disks of 256 and 1,024 MiB | 335 of 335 | 5 and 20, then 25 and 39 |
| Rolling upgrade from 8b3806e7 | 435 of 435 | 10, then 25 to 28 |
| Decommission (exit code 0) | 445 of 445 | 10, then 26 to 27 |

Restores from three mixed snapshots on disks of 100 MiB: two trials had every object, a healthy status and a scrub with exit code 0. The third is under Leads.

## The changed tests

Checked by reading, and by mutations through `go test -overlay`.

| Test | Result |
|---|---|
| `TestOnlyCompactionAppendsToAFullDiskAndLeavesTheJournalReserve` | As strict. The new third case keeps the former bound. It fails without the journal's reserve. |
| `TestFullClusterEncodesWithinHalfOfItsReserve` | Narrower by design: it now covers only disks without a replica. It fails without the floor of encodings. It passes with a floor of 1/2 instead of 5/8, so the new value is not tested and the name is outdated. |
| `purposeCompletion` | With no floor at all for it, the tests of the store and the encoder that match `Reserve\|Full\|Headroom` pass. The former test bounded encodings on every disk. |
| `test/simulation/space_test.go` | It asserts that the former rows go, that the rest is encoded and readable, and that a write resumes. But with `classifyEncodedExtent` returning true, so that no expansion is counted, both `TestDeletions…` tests pass with the default two seeds; two unit tests of compaction do fail. It never asserts free bytes, its only write during reclamation outside the fault phase is a probe of 100 bytes, and all its disks are equally full. A mutation that never deletes fragments timed out, without a result. |

## Leads

- Restore with all data disks from before the encoding and the journals from after the compaction: 5 minutes later the status still said "Data is lost" for 6 extents, with no lost object found. Repair ran at 131 KiB/s on starved cores. The run ended in a timeout of the scrub, and the rerun failed in its setup. Group F is not confirmed for this case (trial 2 of `harness/bytes_restore.py`).
- While writes at the limit got 507, about a third of the used space was not in `raw_bytes`. Many files had one or two copies, probably from partly refused appends, and some stayed over 4 minutes. They went once the writes stopped. Starvation may explain the delay.
- In one decommission run, with zone c killed, 2 of 300 GETs and 2 of 10 PUTs failed while the load was over 400. The GETs were not retried, and their status was not recorded. The other three runs had no such failure.
- Not tried: an upgrade from the stuck state of 8b3806e7; a restore while disks cross 5% or 20% free; a kill during the overwrite of damaged sectors; journals on the data disks; reserves of 1 GiB.
