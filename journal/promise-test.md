# Checking the promises from outside

## Problem

Unit tests and the simulation share the implementation's view of the system. The promise test may use
only what a user has: S3, `tyto status`, `tyto scrub`, `tyto recover`, signals, and the files on the disks.

## Decisions

**Which faults may overlap.** Random destructive faults soon exceed what any system promises, and the
test then proves nothing. Each round confines lost, corrupt and rolled-back disks to one zone plus one
disk elsewhere, which must be survivable with no repair at all. Faults that destroy nothing strike anywhere.
A scrub that finds nothing ends the round, so the next one can choose other victims.

**Copies at acknowledgment.** A search of the disks after the response would also find copies that
arrived late. The test sends SIGSTOP to every node as the response arrives, and slows the disks of two zones
first. A build that acknowledges after three copies was caught with copies on a2, a3 and c1.

**Power loss.** SIGKILL loses nothing, because the kernel still writes the dirty pages. With
`-power-loss`, each disk is an ext4 loop device that is shut down without a flush. A build without the
extent fsync then fails the read-back. A drive's write cache is not modelled.

**Partitions.** A delay of 2 to 5 s towards chosen peers gives one-way and partial partitions without a
proxy or a firewall, and also delivers old messages late.

## What the tests found

| finding | cause | outcome |
|---|---|---|
| With a zone down, a journal disk was replaced. The six survivors were killed 0.4 s after the voter change, and four of six shards never elected a leader again (2 of 2 runs). | The commit of the membership change was not durable, so recovery polled the old voter set, of which only four others existed. | Fixed: the journal stores that commit index. `TestAcknowledgedWritesSurviveLossOfZoneAndJournalDisk` is the regression test. |
| All nodes crash, a zone stays down and a journal disk is empty: 503 until the zone returns. | A restarted voter needs five others (I3). Counting itself would let one rolled-back disk and a partition lose an acknowledged write. | A documented limit. The first version of the cluster test expected unattended recovery here. The promise test now runs `tyto recover --confirm`, never with `--accept-data-loss`, and reads everything back. |
| The same after the loss of a *data* disk, in the eighth round of a long run. | That node's journal disk had failed in an earlier round, and its journal had moved to a data disk. It did not move back; see `journal-store-return.md`. | The same limit. The test looks at what the disk holds. |
| After seven rounds with power losses, 12 KiB stayed under-replicated for good, and compaction could not reclaim them (once). | The logs fit a seal at the length of an unacknowledged batch that only one disk had, which was then emptied. The simulation found that defect at the same time. | The seal now copies that batch first; see `internal/repair/seal.go`. |
| An admin POST failed with EOF after a node was resumed (once). | Probably a pooled connection of a cancelled request, which the server had timed out. | The admin client shares no connections. |

## Wrong guesses in the test

- It expected a scrub to skip nothing. A scrub skips open extents, and an idle gateway keeps empty ones
  open for minutes. The round now restarts every node first, which ends all extents that hold data.
- Random overlapping faults were expected to expose a build without deduplication of commits. That build
  passed three minutes of them: a PUT needs replies from the extent stores before it commits, so a
  partition catches only the commits of a few milliseconds. With journal disks slowed by 40 ms before a zone
  stops receiving, the same build returned a false 412 within four seconds.

## A second comparison with the promises

Another model compared the test with the requirements and the manual, and wrote a broken build for every check.

| finding | outcome |
|---|---|
| The journal majority at acknowledgment was only inferred from survival. | The pause now also searches each journal for the key. A build that acknowledges before its log write had the key on three nodes. |
| The fifth copy and its repair rested on the server's own status and scrub. | Each round ends with a search of the disks. |
| A build that refuses writes while any node is down passed for three minutes. | The 200 requests, and the rest of the episode, could finish before the 2.5 s of failure detection. The check is repeated after 5 s. |
| No broken build reached Porcupine, because the online checker is faster. | `-history-only` turns that checker off. With ignored invalidations the bucket check then fired first, so the build ignores conditions. |
| A backup failed once, when a running system call deleted a file after the SIGSTOP. | The copy is repeated. |
| A speed change had altered the line of one mutant, and nothing noticed. | `TestMutantsMatchTheSource` runs without the build tag. |
| `-power-loss` filled the host's disk in 12 minutes. | ext4 spreads new files over its 8 GB, and an image kept every block that it had ever written. The mounts now discard, and are trimmed after each crash. |

Wrong guess: a repair that stops at four copies would fail the search for five. It passed a round, probably
because the restart seals every open extent and compaction then rewrites it with five copies. The build that
is kept lowers the constant, so repair also drops the fifth.

## Runs during development

All were on one shared 32-core machine, with load averages of 50 to 130, and on different commits.

| run | faults | answered requests | result |
|---|---|---|---|
| 10 min, seed 3 | 340 | 427,852 | No violation. |
| 7 min, seed 2, `-power-loss` | 148 | 322,333 | No violation. |
| 7 min, 12 nodes, 4 splits and 2 merges | 223 | 295,994 | No violation. |
| 9 min, seed 2, `-power-loss` | not counted | not counted | The journal on a data disk, above. No wrong answer. |
| 13 min, `-power-loss` | not counted | not counted | The under-replicated 12 KiB, above. No wrong answer. |

Two more runs ended in a timeout of Porcupine; see `checking-answers.md`. Each of the eleven mutants was
detected once, nine of them before the lost-replies episode was added.

## Runs on commit `075e7b1`

`docs/guarantees.md` has the counts. No run showed a violation. The faults on 12 machines were drawn in three
consecutive schedules, with seeds 9101 to 9103. The longest availability gap of a probed key was 10.9 s, under
faults that included the loss of a majority. Slow leaders logged 35 hand-overs.

| observation | cause | outcome |
|---|---|---|
| Three of the 22 mutant runs ended with `address already in use` when a node restarted, before their check fired. | Those machines take ephemeral ports from 16384 to 32767, which includes the ports of the test's nodes. | All three were detected in a network namespace with Linux's default range. The manual states the requirement. |
| Compaction warned 41 times that an extent `has no verified copy ...: checksum mismatch`, although no corruption was injected. | Inferred, not reproduced: a second evacuation, such as a former leader's, scanned an extent that had just been deleted. A background read treats an absent replica as empty, and the scanner reports that as `ErrCorrupt`. | No file of those 40 extents remained, so each had been reclaimed, and the read-back and the scrub found nothing. Reproduced and fixed later; see `reclamation-faults.md`. |
