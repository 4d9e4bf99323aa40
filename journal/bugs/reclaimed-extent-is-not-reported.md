# Nothing reported a record whose extent was reclaimed

**Found** by a developer (a model), in the [procedure for a divergence](divergence-procedure-keeps-wrong-history.md).
After `tyto recover --accept-data-loss`, a record can reference an extent without a row or a replica. GET failed, the status was healthy, and a scrub passed.

**Cause.** Every check started from a row or from a file, and this extent has neither.

**Fix.** A scrub of all nodes lists the extents that the records reference, and looks up their rows. If a row is absent, it reads the page again,
because compaction may have moved the object meanwhile. It then restores the row, empty if no disk has a replica.
The reference scan finds that the row lacks referenced bytes, so scrub and status report the loss until the objects are deleted or overwritten.
A replica that returns lengthens the row.

| attempt | result |
|---|---|
| An empty row with `needs_reference_scan` alone | The scrub still passed. Compaction may delete an empty row, unless it has `is_length_from_replicas`. |
| Restore the row when a GET fails | Not built. It misses the objects that nobody reads. |

**Cost.** A new query in protocol version 3. A full scrub reads all records, with one lookup for each extent of a page, and is idle for half of that time.
While data is lost, the reference scan repeats after each 30 s, as for any such row. Neither was measured on a large cluster.

**Limit.** A scrub during the upgrade omits the check.

**Tests.** `TestScrubReportsARecordWhoseExtentWasReclaimed`, which removes the row and the files itself, and `TestMissingRowIsRestoredOnlyIfItsExtentIsStillReferenced`.

## Without a scrub

After that fix the status was still healthy until someone ran a scrub. The leader of the extent table's first shard now makes the same pass after each rebuild, and routinely.
A rebuild shows in the map as a jump of the shard's generation, so a hash of those jumps names the rebuilds that a pass has covered. The status reports a problem while the map has another hash.
Each storage node copies the checked hash from the leader and saves it. Kept in memory alone, it would have made every later change of leader unhealthy for a whole pass.

Reading this code showed a second route to the loss: compaction deleted an extent on the strength of moves that a rebuild had lost meanwhile. It now evacuates again if the hash has changed.

**Left.** A deletion that starts before its leader's map shows the rebuild is not stopped. If it also ends after the pass, the next routine pass or scrub reports it. A new leader starts an unfinished pass again.

**Cost.** The status is unhealthy for one pass after each rebuild. Each process that leads that shard reads all records once in each scrub period, idle for half of that time. Neither was measured on a large cluster.

**Tests.** `TestStatusReportsAReclaimedExtentWithoutAScrub`, `TestStatusIsNeverHealthyAfterARebuildWithAReclaimedExtent`, `TestRebuildIsUncheckedUntilAWholePassHasFollowedIt`,
`TestCheckedRebuildStaysCheckedUnderARestartedNewLeader`, `TestEvacuationBeforeARebuildDoesNotJustifyADeletion`.
