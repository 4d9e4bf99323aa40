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
| Scan in the background, or after each rebuild | Not built. It reads every record, so it needs an owner and saved progress, and its cost to clients is unmeasured. |

**Cost.** A new query in protocol version 3. A full scrub reads all records, with one lookup for each extent of a page, and is idle for half of that time.
While data is lost, the reference scan repeats after each 30 s, as for any such row. Neither was measured on a large cluster.

**Limit.** The status is healthy until that scrub: `TestKnownIssueStatusMissesAReclaimedExtentUntilAScrub`. A scrub during the upgrade omits the check.

**Tests.** `TestScrubReportsARecordWhoseExtentWasReclaimed`, which removes the row and the files itself, and `TestMissingRowIsRestoredOnlyIfItsExtentIsStillReferenced`.
