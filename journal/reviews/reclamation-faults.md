# Four observations about deleted extents

None lost data. Three came from the 22-minute run on 12 machines (`promise-test.md`) and one from a decommission
on 30 nodes (`scale-out.md`). A model that wrote none of the affected code examined them. Each test named here failed
without its fix.

## Compaction reported a checksum mismatch without any corruption

The run logged `has no verified copy ...: checksum mismatch` 41 times. Many were at an offset far into the extent, so
the replicas had been readable a moment before. Real damage, or a deletion of live data, would look the same.

To tell them apart, a build logged each start and deletion, and read the row after each failure. Nine processes served
writes for 170 s, while the leader of the extent table was paused for 9 s again and again. The warning appeared five
times, and the row was absent each time. 46 of 216 deletions came from a node that no longer led the table. The two
cases that were traced had this order:

| Time | Node | Event |
|---|---|---|
| 0 s | The leader | Starts to evacuate the extent, and then loses its leadership. |
| 12.1 s | The next leader | Starts to evacuate it too. |
| 14.1 s | The former leader | Has completed its evacuation and waited 10 s. Deletes the row and the replicas. |
| 14.9 s | The next leader | Its scan reads no bytes from any replica, and reports `ErrCorrupt`. |

So the deletion followed a complete evacuation, and a failed scan deletes nothing. The read-back passed.

| Option | Verdict |
|---|---|
| Give an absent replica its own error | Absent replicas of an extent that exists are data loss too, and sealing needs a short replica to count as an answer. It only changes the words. |
| Stop a former leader's work | A paused leader does not know that it is one. A pass over 2 PB takes 22 minutes and an empty extent waits 5.5, so frequent elections would starve both. |
| Read the row before the scan | The deletion can fall within the scan, as it did above. |
| Read the row after a failure | Chosen. Reads and scrub already do. It costs nothing while evacuations succeed. |

The row is deleted before the replicas, so a row that still lists the same disks after the scan proves the damage. If
the table does not answer, that is the error that is logged.
Tests: `TestExtentDeletedDuringItsEvacuationIsNoFailure`; `TestLostReplicasOfAnExistingExtentAreAFailure` for the converse.

## A decommission waited for the end of an epoch

A writer retires the standbys that have a disk on a draining node, and tried once, for 2 s, to delete each row. Repair
left an open row of a live writer alone, and counted it as a copy on that node.

The original scenario, which removes all nine voters of the extent table at once, did not show it in seven runs on 24
nodes: no deletion failed. Pausing five of those voters for 6 s at the start of a decommission did, on 18 nodes. The
command stayed at 0 voters and 9 extents for the 100 s that it was watched. With the fix it ended after 11 s.

| Option | Verdict |
|---|---|
| Do not count an open row without a file | Its writer may still append to it, and acknowledge a copy on a removed node. |
| Retry the deletion as a close is retried | Chosen for rows that were created. It is not sufficient: an outage can outlast the retries, and a creation that timed out can take effect after the deletion found no row. |
| Also retry after a failed creation | An outage fails up to 450 creations a second on each writer, and each would keep a goroutine retrying. |
| Repair stops such an extent after 45 s, as it does one with a failed disk | Chosen. It holds whatever made the writer abandon the row, and stopping is safe for any writer (I10). |

Tests: `TestRowsOfRetiredStandbysAreDeletedAfterAnOutageOfTheTable`,
`TestDrainingNodeIsEmptiedOfAnExtentThatItsLiveWriterHasAbandoned`.

## 3,640 fence files remained

Wrong guess: a leak. They belonged to 930 extents, of which 926 had no replica file: the standbys of writers that had
lost power. Such a row is kept for 5.5 minutes (`review-data-path.md`), the timer is in the memory of a leader, and the
run restarted nodes more often than that and ended soon after its last fault. Their number is the rate of crashes
times about 45, until a leader stays up for 5.5 minutes.

Storing the deadline in the row would let them drain during such a run, but would make I12 depend on wall clocks. Nothing
was changed. `TestFenceFilesOutlastTheLeaseOfTheirWriterAndAreThenRemoved` shows both bounds on whole nodes, and fails
without the delay or without the removal.

Its first version compared the number of all fence files, and failed in 4 of 8 runs. Listing each file's row showed why:
the restarted node had created standbys while it was still reported down, repair had stopped them, and their writer
deleted them after 3 minutes, which is safe. The fences of the sealed rows stayed in all 8 runs. The test now compares
those, by extent ID.

## The epoch never advanced

This was found in the names of those files: after 22 minutes, all still had epoch 1. Each controller started the
ten-minute interval anew, and the root shard had 63 elections. While that lasts, the fence watermark stands still, so
compaction stops at 65,536 fences in a shard. Abandoned rows also stay open, and idle uploads never expire. Hand-overs
from slow leaders make such a rate possible without any crash.

| Option | Verdict |
|---|---|
| Advance the epoch at each election | 144 epochs must take a day, or a wrong wall clock could abort an upload. |
| Store the epoch's start in the map | The same, after a step of a wall clock. |
| Every storage node times the epoch from when it first saw it | Chosen. That is never more than the epoch's real age, and needs no new field. |

A failed update of the map also used to skip an interval, and is now repeated. The epoch still waits if every
controller is a process that is under ten minutes old. Test: `TestEpochAdvancesWhileTheControllerKeepsChanging`.
