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

`docs/guarantees.md` had the counts. No run showed a violation. The faults on 12 machines were drawn in three
consecutive schedules, with seeds 9101 to 9103. The longest availability gap of a probed key was 10.9 s, under
faults that included the loss of a majority. Slow leaders logged 35 hand-overs.

| observation | cause | outcome |
|---|---|---|
| Three of the 22 mutant runs ended with `address already in use` when a node restarted, before their check fired. | Those machines take ephemeral ports from 16384 to 32767, which includes the ports of the test's nodes. | All three were detected in a network namespace with Linux's default range. The manual states the requirement. |
| Compaction warned 41 times that an extent `has no verified copy ...: checksum mismatch`, although no corruption was injected. | Inferred, not reproduced: a second evacuation, such as a former leader's, scanned an extent that had just been deleted. A background read treats an absent replica as empty, and the scanner reports that as `ErrCorrupt`. | No file of those 40 extents remained, so each had been reclaimed, and the read-back and the scrub found nothing. Reproduced and fixed later; see `reclamation-faults.md`. |

## Runs on commit `9b2c828`

`docs/guarantees.md` had the counts, as of commit `2511657`. The faults on 12 machines were three fixed schedules, whose nodes were drawn with seeds 9201
to 9203. The third was cut after 33 of its 37 faults, so that they ended before the read-back. No fault ran for about 35 s between the
first two, and 150 s before the third. The longest availability gap was 12.3 s, under faults that included the loss of a majority.
Of the 38,293 failed requests, 7,576 were 403s from nodes whose clock had been stepped by an hour. No node exited or logged an error.

| observation | cause | outcome |
|---|---|---|
| The mutant that acknowledges after three copies panicked, so its check never fired. | The lane's new wait statistics index all four responses. The real code reaches them only with four. `TestMutantsMatchTheSource` cannot see this, because the mutated line was unchanged. | The mutant now returns before the statistics, and was detected in three runs of three. |
| Compaction logged no `checksum mismatch`, against 41 before. | | Its 389 warnings name an unreachable peer or shard, or a row that changed during the evacuation. |
| The epoch stayed at 1 for all 22 minutes. | A node times the epoch from its own start, and power losses kept restarting the nodes. | As documented. New extents had epoch 2 after the cluster had been left alone. A cluster whose controllers all keep restarting never advances it. |
| 5,218 fence files remained at the end of the faults, and 26 six minutes later. | 11 were beside replicas with bytes, and stay with them. 15 belonged to four empty extents. | Those 15 remained for 15 minutes; see the next row. |
| Nine minutes after the faults, the idle cluster created 190 more fence files. Six minutes later only the 11 were left. | Inferred from the timing and `getProcessStatus`: live writers had abandoned these rows, so repair sealed them only when the epoch ended. | Harmless, but longer than the 5.5 minutes that `docs/extents.md` gave. It now lists this case. |
| In the promise test, three journal stores were corrupt after a power loss, with empty Pebble tables. | The test had rolled those disks back a second earlier, and does not sync its copy. | Within the round's allowed loss. |

### The run that timed out

The first promise test on this commit failed in its eleventh round, after 21 minutes. The request that corrupts a disk got no
response within its 30 s. No check of a promise had failed, but the test ended before Porcupine ran.

| evidence | reading |
|---|---|
| That request flips bits with plain reads and writes of the files, without locks or RPCs. It took at most 1.8 s in the ten earlier rounds, and then 2.7, 10, 11 and over 30 s, on two nodes. | The slowdown was below the server. |
| A test of 120 processes had started on the machine's other cores two minutes earlier. One of its PUTs failed with a 503 three seconds before the first here, and it lost its majorities too. | The two clusters shared only the machine. |
| The logs have no panic and no unexplained error. The node that did not answer kept applying splits and merges. 37 PUTs failed with 503 within four seconds. | No deadlock. |

So the likely cause is a stall of the virtual machine, perhaps from the first use of memory that the host had not backed. CPU and
memory were not sampled, and the stall was not reproduced. The run was repeated once with the same seed and limits, on 16 cores and
without the other test. It passed all 15 rounds, and the same request took at most 1.6 s.

## Runs on commit `2511657`

`docs/guarantees.md` had the counts. No run failed, and none was repeated. The faults on 12 machines were three fixed schedules without
a gap, whose nodes were drawn with seeds 9301 to 9303. They ended 100 s before the loads. The longest availability gap of a probed key was
9.6 s. No node exited or logged an error, and slow leaders logged 42 hand-overs. No zone used `--huge-pages`.

| observation | cause | outcome |
|---|---|---|
| 173,945 requests failed, against 38,293 on `9b2c828`. | The schedules differ, so the counts do not compare the commits. Three periods without a majority account for 58% of the errors of the one `steady` client that was analysed. 15,242 errors were 403s, under clock steps of an hour. | Allowed. |
| Late in two partitions between two zones that both still reached the third, that client saw 25 to 400 errors per second, of 2,000 requests. | A leader kept its majority, but the other zone's gateways could not reach it. | No wrong answer. [Fixed since.](partial-partitions.md) |
| One node logged `scrub repaired a replica`, once, about 80 ms after a pause of 16 s had ended. No corruption was injected. | Inferred from the timing and the code: `backgroundReadTimeout` is 15 s and includes the wait for the throttle. After any error of the local read, `serveRestore` takes the units from other replicas and counts them as restored. | If so, it rewrote intact bytes and would raise `TytoReplicasDamaged` falsely. Not reproduced by five pauses of three nodes during `tyto scrub`, nor by seven of all nine with `--scrub-period 1s`, each for 16 s. A replica that really lacked bytes is not excluded, because the log gives no reason. The read-back and the final scrub found nothing. [Since reproduced in virtual time, and fixed.](../reviews/rare-faults.md#scrub-took-a-timeout-for-damage) |

## Runs on commit `311e2ae`

`docs/guarantees.md` had the counts. The faults on 12 machines were three fixed schedules without a gap, whose nodes were drawn with seeds 9401 to 9403.
They ended about 100 s before the loads. The longest availability gap of a probed key was 8.7 s. No node exited, or logged an error, a damaged or
repaired replica, or a repair that keeps failing.

A search for tests that fail by chance found none. It ran `internal/repair`, `journal`, `compaction` and `extent` and the simulation's partition and isolation
tests 15 times with each of `-cpu 1`, `2` and `4`, and `test/repair` and `test/cluster` twice. The mutants were started twice: at first none compiled, because
their machines lacked the Go modules.

| observation | cause | outcome |
|---|---|---|
| In one of three partial partitions, a leader stayed, and one zone's gateways failed for all 40 s. | The cooldown between handovers. | A broken promise of availability; no wrong answer. [Details.](partial-partitions.md#real-processes) |
| A returning replica lengthened a sealed extent 155 times under the 110 faults, and 8 times in the partial partitions. The growth was 8 KiB to 1 MiB, with a median of 12 KiB; 89 extents had been sealed empty. | Inferred: no disk was rolled back, so these are unacknowledged batches that reached only some replicas. The log does not say whether a batch was acknowledged. | [As designed.](late-replicas.md#costs) The read-back missed nothing. |
| The final scrub removed 375 replicas that the extent table did not list, against none on `2511657`. | Not traced. | It repaired nothing, and the status was healthy before and after it. |
| 221,390 requests failed, against 173,945. | The schedules differ. 23,810 were 403s, under clock steps of an hour. | Allowed. |
| Compaction logged 351 warnings. | They name an unreachable peer, disk or shard, a timeout or cancellation, or a row that changed during the evacuation. | |

## Runs on commit `2ed9831`

The promise test passed 16 rounds with `-power-loss`, and 42 runs of one round. The faults on 12 machines were three fixed schedules without a gap, whose nodes were drawn with seeds 9501 to 9503.
They ended 100 s before the loads. The longest availability gap of a probed key was 10.8 s. No node exited, or logged an error, a damaged or
repaired replica, or a repair that keeps failing. [Six partial partitions](partial-partitions.md#the-fix) then failed no request.

Five mutants were started twice. At first they found no free ports and started no server, because their machines' ephemeral port range included the test's.
The second start was in a network namespace.

| observation | cause | outcome |
|---|---|---|
| Simulation seed 72575 left a shard without a leader after the loss of a zone and a journal disk. | A survivor received nothing while a shard split, the new half split again, and the middle shard was merged away. It got the last shard by snapshot 0.4 s after the loss. It [never had the parent](splits-and-merges.md#splits-conflict-with-restart-recovery), so it polled for five reports, and only four other voters existed. | A broken promise of availability; no wrong answer. Not fixed in this commit. |
| Simulation seed 72535 ended with `all goroutines are asleep`. | `pebble.Open` holds its mutex while it calls `Stat` with a bare file name, which `isPebblePath` does not exempt from a stall. Another goroutine waited for that mutex, so virtual time could not reach the end of the stall. | A defect of the simulation. Not fixed in this commit. |
| 13 PUTs got 507, with every disk over 90% free at the end. | Inferred, not reproduced: `allocator.refill` sets `isFull` if placement fails without the reserve and then succeeds with it. Each attempt reads the disks' reachability again. | A wrong error code. Not fixed in this commit. |
| The final scrub removed no orphan, and a second one a minute later removed five. | Listings before and after it differ by exactly five files: the empty `.fence` files of one extent, on the five nodes that counted one each. Compaction deleted no extent meanwhile. So scrub counts the fences of a deleted row as orphans. | Harmless. The disks held 5,100 fences then, and 70 eight minutes later. Such fences could explain the 375 on `311e2ae`, whose files were not listed. Compaction deleted 12 extents around the first scrub and added no orphan, which does not support the guess of a race with it. |
| A returning replica lengthened a sealed extent 190 times under the 105 faults, and 7 times afterwards. | Presumably as on `311e2ae`. | The read-back missed nothing. |
| 55,238 requests failed, against 221,390. | The schedules differ. 28,456 were 403s, under clock steps of an hour. | Allowed. |

## Runs on commit `adcd4d5`

This commit fixes the three defects above. No run failed, and none was repeated. The promise test shared its machine with `.ci/run`,
on separate cores and in its own network namespace. The faults on 12 machines were three new schedules without a gap, with as many of each kind as before, whose nodes were
drawn with seeds 9601 to 9603. They ended about 100 s before the loads. No node exited, or logged an error, a damaged or repaired replica, or a repair that keeps failing.
The 42 runs of one round and the six partial partitions were not repeated. `7ceee85` changed `tyto recover` while the runs went on, so they do not cover it.

| observation | reading |
|---|---|
| Seeds 72535 and 72575 pass, with the other 2,998. | A seed need not take the same course after a change of the code. The [directed test](splits-and-merges.md#splits-conflict-with-restart-recovery) is the stronger evidence for 72575. |
| No request got 507, against 13. | Consistent with [the fix](../reviews/rare-faults.md#507-from-a-cluster-that-was-nearly-empty), in one run with other schedules. |
| 89,049 requests failed, against 55,238. | The schedules differ. The 403s rose from 28,456 to 55,118. |
| The longest availability gap of a probed key was 15.0 s, against 10.8 s. | Inferred: one zone was isolated while another was paused, which removed the majority for 14 s. |
| Compaction logged 530 warnings. One said that an extent had no verified copy of 48 bytes. | That one names unreachable disks, and a zone was powered off then. The others name an unreachable peer, disk or shard, a timeout, or a row that changed during the evacuation. |
| The final scrub removed six orphans, and repaired nothing. | Not traced. The status was healthy before and after it. |
| A returning replica lengthened a sealed extent 161 times. | Presumably as on `311e2ae`. The read-back missed nothing. |

### The counts

Commit `adcd4d5`. Each run was made once. The failed requests are errors during faults, which the promises allow. No run found a wrong answer or a lost write.
A later change to `tyto recover`, for a shard with one voter (`7ceee85`), was not part of these runs.

| Run | Duration | Faults | Outcome |
|---|---|---|---|
| Promise test, `-run TestPromises -duration 30m -power-loss -seed 0`, which drew 4242192614969908482, on 16 cores with its images in memory | 30 min, 15 rounds | 603 events, of which 98 power losses | No violation; 1,906,204 requests answered and 12,054 failed |
| 12 machines of 4 cores in three zones, and 2 clients. `--workload steady --objects 50000 --mix 12:6:1 --rate 4000` runs beside `--workload hot-key --rate 1000 --write-rate 200 --connections 500`, both with `--duration 22m`. | 22 min | 105, overlapping: 30 power losses, 18 pauses (15 over 15 s), 24 two-way, one-way and partial partitions, 9 slow or lossy links, 12 slow disks and 12 clock steps | 6.78 million requests answered and 89,049 failed; 62,717 keys read back; no server exited or reported damage; then healthy, and `tyto scrub` found no damage |
| `go test ./test/simulation -first-seed 70001 -seeds 3000 -timeout 0`, divided among 4 machines of 8 cores | 20 min | [Random for each seed](../../docs/testing.md#simulation) | All 3,000 seeds pass |

The 105 faults hit nodes, zones and the whole cluster, and several removed the majority. Of the 89,049 errors, 55,118 were 403s under clock steps
of an hour, 24,541 were 503s, 6,439 were connection errors and 2,951 were timeouts. None was a 507.

Consecutive partial partitions were measured on commit `2ed9831`, on 12 such machines. One client ran `steady` with `--rate 2000` six times
for 70 s without a pause, each time with a partition of 30 s between another pair of zones than the last. None of about 840,000 requests failed,
and all leaders were in the connected zone within 3.6 s.

With `-power-loss`, the test's directory can reach 17 GB. A virtual machine can stall for seconds
when it first touches memory that its host has not backed. So 64 GiB were touched and released just before the run.

### The broken builds

The promise test detected all 22, divided among four machines of 8 cores with `-parallel 3`.

| build | reported as |
|---|---|
| Acknowledges after three copies | Copies at acknowledgment |
| Acknowledges a log entry before it is written | Journal majority at acknowledgment |
| Counts four copies as enough | Five copies in three zones |
| Skips the fsync of extents (with `-power-loss`); reads from one zone only | Acknowledged writes do not survive |
| Acknowledges a failed commit; ignores invalidations or deletes; keeps expired leases; answers HEAD from an old record; omits a key from listings | Stale answer |
| Omits the last byte | Partial answer |
| Lists a key twice | Malformed listing |
| Skips checksums | Corrupt answer |
| Ignores conditions; applies a retried commit again | Wrong result of a condition |
| Ignores conditions, with `-history-only`, which turns the online checks off | One order per key |
| Serves a deleted bucket | No answer from a deleted bucket |
| Refuses writes while a node is down | Service with a zone down |
| Waits 9 s for a majority | Errors without a majority |
| Exits when a disk fails | Unattended recovery |
| Never copies a replica | Damage is not repaired |
