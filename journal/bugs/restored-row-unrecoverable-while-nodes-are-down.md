# The status said "unrecoverable" for an extent whose nodes were only down

**Found by** a developer (a model), from the code. It was not shown on real processes.

**Cause.** After a rebuild, the record check restores a missing row with the disks that answer. If all replicas are on down nodes, it lists none,
so no disk of the row was expected to return.

**Fix.** A restored row that lacks referenced bytes is not unrecoverable while any disk is unreachable and expected to return. Its bytes still count as having no copy,
so the status is not healthy and a scrub fails.

**Cost.** While any storage node is down, a real loss of such an extent shows only in that way.

**Remainder.** A node that returns lists its replica in its next orphan check, and until then the extent is unrecoverable again. Listing every silent disk in the row
as unexamined would close that. It was not built: each such row would block the decommission of every down node, and name hundreds of disks in a large cluster.

**Tests.** `TestRestoredRowIsUnrecoverableOnlyIfNoNodeIsExpectedToReturn`, which failed before, and `TestKnownIssueRestoredRowIsUnrecoverableUntilAReturnedNodeListsItsReplica`.
