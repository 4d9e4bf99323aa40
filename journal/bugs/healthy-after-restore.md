# The status was healthy after a restore, while objects were unreadable

**Found** by a developer (a model), with [the restore of a newer journal](restore-with-a-newer-node-deletes-objects.md).

**Cause.** A record can reference an extent without a row, or bytes beyond the length at which an open extent is sealed. The status waited
neither for the record check, which started after a minute, nor for the reference scan that follows a seal.

**Fix.** A restore cannot be told from a power loss, so every restart of all storage nodes counts as one. Each process has a flag in memory, and the status reports a problem while
the leader of the extent table's first shard lacks it. That leader then checks all records at once, waits until no extent has an unconfirmed length, and sets the flag.
The other nodes copy it from the leader, and a new leader from any storage node. So a rolling restart keeps it. The field is inverted, so that a node of `b42705b` counts as checked.

| alternative | why it was not built |
|---|---|
| Save the flag, as the hash of checked rebuilds is | A snapshot would restore it. |
| Wait for the record check alone | It finds missing rows only. An extent that was open has a row. |

**Cost.** After a restart of all storage nodes, and in a new cluster, `healthy` waits for one pass over all records and one reference scan for each 1,024 open extents.
That can take hours on a large cluster, which was not measured. Requests and `/readyz` do not wait. A new leader starts an unfinished pass again. Two new optional fields.

**Limit.** A restore in which a node of `b42705b` takes part gets only the routine check.

**Tests.** `TestStatusIsNeverHealthyAfterARestoreWithAnUnreadableObject`, `TestRestartIsUncheckedOnlyIfNoNodeHasKeptRunning`.
The helper `reclaimReferencedExtent` relied on the bug. It now deletes the row after the check that follows its restart.
