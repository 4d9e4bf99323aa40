# Faults that only repetition found

## Problem

`TestDamagedJournalFilesAreFoundByScrubAndRebuilt` failed once in CI, after many passes. One run of each test says little about a fault
that needs two events within a second. So the tests were repeated on 16 machines of 8 cores, with up to five clusters on each, since a
short CPU widens such windows. Every fault below has a test in virtual time that fails without its fix. None lost an acknowledged write or gave a wrong answer.

| Test | Conditions | Failures |
|---|---|---|
| Damaged journal logs | 1 to 3 clusters a machine | 0 in 682 |
| The same | 2 to 5 clusters, half of the machines with a busy disk | 9 stores not replaced and 4 errors of the test itself, in 643 |
| The same, with both suffixes, after the fixes | 4 clusters | 0 in 412 |
| Promise test | Seed 1, beside other tests | 1 unrecoverable extent |
| Promise test | 3 clusters, half of them with random seeds | 5 shards left without a leader by `tyto recover`, in about 190 |

## A corrupt store was opened again

A node gives up a store only while the root shard works without it, and checked that for one second. If the store had led the root
shard, or failed together with its leader, the election took that second. The node then opened the corrupt store again. Without its log
files it opened like a rolled-back disk, so it was never replaced. A damaged table that Pebble does not read at start would have stayed
until the next scrub.

| Option | Verdict |
|---|---|
| Remember the damage, reopen, and replace the store once the root shard answers | It may then answer only because of that store. |
| Never reopen a corrupt store | If a majority is damaged, those stores are all that is left. |
| Wait up to 10 s for the root shard before reopening | Chosen. It delays only that last resort. |

Test: `TestDamagedStoreOfTheControllerIsReplaced`. In CI the store that stayed had truncated segments, which should not have opened at
all. The replay compares each segment's length with the next one's header, and with no readable header, zero matched zero. A segment
without a valid frame is now corrupt unless it is the last. Test: `TestOpenRefusesALogWhoseSegmentsAreAllTruncated`.

The test itself failed when the node deleted an obsolete segment between the test's read and its damage. It now skips that file, and
requires at least one damaged file on each node. A model that did not write that change judged it stricter than before. `tyto scrub` now
verifies the journal before the replicas, which had delayed it by up to 8 s in these runs.

## The status was healthy just after a restart

This was the first guess for the failure above. It was wrong, but the fault exists: in 2 of those 643 runs, the status was healthy within
a second of the restart of a whole zone. A leader counts a follower as live for 0.7 s, its report is up to 0.4 s old, and a restarted voter
is passive for 2 s. A script that follows the upgrade procedure could have taken out several voters at once.

Waiting for fresh heartbeats would add up to 2.5 s to each status. Instead, a status that would be healthy asks each voter's store,
with the request that `tyto recover` already used, so that older nodes answer too. Test: `TestStatusIsNotHealthyUntilARestartedVoterTakesPartAgain`.

## An unacknowledged end made an extent unrecoverable

A zone was isolated for four seconds. Four seconds later all nodes crashed, another zone was rolled back, and one disk was emptied. Every key
was read back, but one extent of 512 KiB had lost its last 47 KB on every disk, and the status stayed unhealthy. The disks were not kept, so the
following is inferred from the logs and was then reproduced.

A seal that reaches two write replicas in one zone must keep their last batch, which may have been acknowledged. If it was not, it exists
only there until repair has copied it. An [earlier fix](../decisions/promise-test.md) copied that batch to the other zone first, but only if it was reachable.

| Option | Verdict |
|---|---|
| Keep the length provisional until the end survives a zone and a disk | Every seal during a zone's outage would wait for hours, and a provisional length never shrinks either. |
| Ask the shards about the last batch at every seal | It fences the commits of a writer that is only silent, and makes sealing depend on every shard. |
| Shorten any extent whose end is lost everywhere | It would hide a real loss, and let compaction delete the evidence. |
| Record how many bytes are unconfirmed, and cut those off if no working disk has them | Built in `b349f38`, and wrong. |
| Record them, and seal again by the first seal's rules if they are lost | Built in `6d7b728`, and wrong. |
| Record the last batch's keys, and cut it off if the shards, once fenced, reference none of its frames | Chosen. |

The argument for the first version was that within the promised failures one write replica is intact, so bytes that no working disk has were never
acknowledged. The argument for the second was that the seal's rules already cover every case. Two models that had not written them reviewed one
each, and reproduced six faults, four of which lost committed bytes. Neither version was released.

| Version | Fault |
|---|---|
| Cut | It fenced no disk. Appends that a partition had delayed then completed the batch, which was acknowledged beyond the new length. |
| Cut | A failed disk can return. With three write disks failed for a while and one rolled back, it dropped committed bytes. |
| Cut | It kept restores from skipping a lost block in the unconfirmed range, so the batches after it were never copied. |
| Second seal | Its bound on the acknowledged length also applied after a provisional seal, and discarded 6.5 MB. |
| Second seal | A rolled-back zone made a shorter length final while the other two write disks were failed for a while. |
| Second seal | A fifth copy that returned with the end did not lengthen the extent again. |

Both decided from the disks, which cannot tell an unacknowledged batch from one whose copies are away. Both traded a stuck status for a chance of loss. Only the
shards know what is referenced, but the keys to ask about are in the very bytes that get lost. So the seal, which has just verified those bytes, stores
the keys, and the cut needs no assumption about any disk. All six sequences are tests in `internal/repair/last_batch_test.go`.

A third review found no loss in that version, but three lesser faults, which are fixed and tested too. A failed lookup kept the other copies from being made.
A loss before the last batch cut off that batch although it was intact. And a preceding batch without padding was taken for part of the last one, so its live frames prevented the cut.

What remains: a batch with over 64 KiB of keys is not recorded, and neither is one that a node of the previous release verified. The second review's
rolled-back zone also misled a first seal; [late-replicas.md](../decisions/late-replicas.md) has that fix.

The three versions gave field 16 of the row two different types. Replacing the executable under running promise tests therefore failed 31 rounds, whose
logs all name the wrong wire type. No release has the first type.

## `tyto recover` left the shard of a split behind

A rebuild applies the survivor's whole log. A split in it creates a shard with the old voters, and a survivor that missed a split receives the new
shard only after its parent is rebuilt. The manual said to run the command until it lists nothing, but a shard is listed only after 5 s without a leader.
So an immediate second run listed nothing, and part of the keys stayed unavailable.

The command now surveys again after it has rebuilt anything. The first version returned as soon as no shard was too recent, and missed the survivor that
had not received its replica yet; one of the five failures was of that kind. Tests: `TestRebuildAlsoRebuildsTheShardOfASplitInTheLog` and
`TestRebuildWaitsForASurvivorThatMissedASplit`.

That wait had a fault of its own, which a review predicted and `TestRebuildDoesNotReportAShardWhoseLeaderItCannotReach` reproduces. A shard whose leader
is alive, but out of the admin node's reach, looks recently leaderless for ever, and the command reported it as a failed rebuild. A shard that looked so
before the first rebuild too, and looks so to every survivor, is now left out, as it is from the list. Without the second condition, a survivor that kept restarting hid a lost shard. The command still waits 20 s for it.

A shard that was rebuilt with a single voter never had a leader again once that voter restarted, and the command did not list it, since no voter was missing.
Letting the voter finish recovery alone was rejected: its disk may have been rolled back to before other voters were added. The command now lists
such a shard, and a rebuild completes the recovery of an only voter, which a survivor that had restarted before the first rebuild needed too (`TestOnlyVoterIsRebuiltAgainAfterItsRestart`).

## Scrub took a timeout for damage

In the [run on 12 machines](../decisions/promise-test.md#runs-on-commit-2511657), a node logged a repaired replica just after a pause of 16 s. Twelve pauses of real
processes did not repeat it, since the pause must begin while a read waits for the throttle or the queue. In virtual time, twenty reads ahead of the scrub's on
a slow disk repeat it every time (`TestScrubDoesNotReportAReadTimeoutAsDamage`). That this was the cause of the observed line remains an inference.

Scrub had inferred damage from two effects: bytes that came from another replica, and any failure. A timeout of the local read causes the first if the others
answer, and the second if they do not, which also marked the replica as incomplete. Failing the restore on a local timeout was rejected, because a corrupt
unit without a reachable source would have given the same status. The store now reports what it saw: a unit that it read and could not verify.
Real damage behind a read that timed out is overwritten with verified bytes, and goes uncounted.

## 507 from a cluster that was nearly empty

On 12 machines, 13 PUTs got `507 InsufficientStorage` during faults, with every disk over 90% free. A client retries a 503, and may not retry that. The
allocator tried a placement without the reserve, then with it, and took the second's success for proof that the disks were full. A zone that became
reachable between the two gave the same result. That this caused the 13 is inferred. `TestZoneThatReturnsDuringARefillDoesNotMakeTheClusterFull` hit
the race within 14,000 refills in 5 of 5 runs. The cluster now counts as full only if the best placement includes a disk that is full.

## A simulation seed deadlocked

In seed 72535, Pebble called `Stat` with the bare name of an obsolete manifest while it held its mutex. The simulation spares Pebble's files from stalls by
their directory, because virtual time cannot advance while a goroutine waits for a mutex. It now spares those two kinds of bare names too.

## The race detector did not run in CI

A Go configuration file with `CGO_ENABLED=0` made `go test -race` exit at once. Local runs of `.ci/run` had set `GOENV=off`, which hid exactly that. The step
now enables cgo itself, and the script is checked without any override.

## Process tests passed from the cache after a change of the server

Go caches a result by the test binary, and these tests build the server at run time. A blank import was meant to tie the two together, but the linker
drops unreachable code, so a change within the journal left the test binary identical and `test/cluster` printed `(cached)`. The test binaries now reference
the server's entry point. A run with an empty cache was never affected.

## Tests that failed by chance

The tests of `internal/` were also repeated: 2,630 runs of a package on 1, 2 and 4 threads, and then over 450 with the race detector, of which none failed.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestNoMoveStartsDuringARepair` | 11 in 400 | A scan was due at the virtual instant at which the test created the imbalance and then the damage, and could run between the two. | The setup lets that scan finish first: 0 in 800. A model that did not write this confirmed that the test still fails without the rule. |
| `TestCacheKeepsHotBlocksThroughAScan` | 24 in 1,500 | The frequency sketch has a random seed. The median trial keeps all 1,000 hot blocks, and the worst kept 618. | The limit of 900 applies to the median of five trials. |
| `TestDefectsAreReported/stale_GET` | Once | The stale reads first showed as an impossible 412 (inferred). | The test runs until the expected kind is reported. Accepting the 412 instead was rejected in review: it passed without any check for staleness. |
| `TestShutdownFinishesRequestsUntilItsContextEnds/tls` | Once | The server closed the idle connection before it had read the end of the handshake, which resets it (inferred). | That connection first completes a request, and an unused one may be reset. |
| `TestPromises` | 2 in about 360 rounds | It asked a gateway-only node to delay its links while that node could not join, and took the refusal for a failure. | That one refusal skips the node. |

## A revocation that reported an unknown key

The rolling-upgrade test once got "access key does not exist" for a key that it had just created, at the moment of a transfer of the root shard's
leadership. A revocation is retried after a lost reply, and the second attempt was refused. That this caused the event is inferred from its time;
`TestRevocationThatArrivesTwiceSucceeds` reproduces the answer. The client now reads the keys first, so that a refusal of a key that existed counts as success
and a mistyped ID is still an error.
