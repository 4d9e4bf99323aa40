# A restore of disks of b42705b was briefly healthy, and an old gateway prevented the record check

**Found by** an independent tester (a model), with processes. The effect of the gateway was that tester's lead.

**Symptom.** The status was healthy for under a second while objects were unreadable. With a stopped gateway of `b42705b` in the restored map, neither the
[record check](healthy-after-restore.md) nor that of a scrub ran.

**Cause.** The problem and the checks all required protocol version 3 of every node in the map. A restored map has the old version until each node has registered again.

**Fix.** The problem no longer depends on a version. A rolling upgrade still becomes healthy, because a running node of an older release counts as checked.
The checks require the version only of storage nodes, since only a leader answers their query and it adds no journal command.

**Cost.** After `tyto recover` or a restart of all storage nodes, `healthy` now also waits for the check while gateways run an older release. No format changes.

**Tests.** `TestRestartIsUncheckedWhileTheMapHasAnOlderProtocolVersion`, `TestOnlyAStorageNodeWithAnOlderProtocolVersionPreventsTheRecordCheck`.
`TestUncheckedRecordsAreAProblem` asserts both problems of the status. The tester's script showed the bug in 0 of 6 runs, against 3 of 6 before.
With a stopped old gateway, one run each: healthy for a second before; afterwards healthy only once the object was readable. A missing row was not tried on processes.
Rolling upgrades of nine processes from `b35770d` and `b42705b` were healthy at the first check, 6 s after each node.

**Remainder.** A stopped storage node of `b42705b` still prevents the check, until it is upgraded or removed (`TestKnownIssueStoppedNodeOfTheLastReleasePreventsTheRecordCheck`).
Ignoring down nodes was rejected from reading that release: if it returns and leads, its compaction can delete the empty rows that the check has created.
The check would then count as done, and the loss would stay unreported after the upgrade.
