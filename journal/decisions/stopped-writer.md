# Reclamation when a clock has stopped

A hypervisor can stop a guest's clock during a pause, so the guest resumes without knowing that time has passed. I14
requires that this loses no write. A model read every rule of `extent`, `repair`, `compaction` and the commit sessions
that uses a clock or a timer.

## A writer resumed into a deleted standby

A sealed, empty extent kept its row and its fence files for 5.5 minutes, and a writer used an extent for 5 minutes by
its own clock. With that clock stopped, the writer appended at offset 0 after the deletion. No shard had fenced the
extent, because it had no frame. The PUT was acknowledged, and its replicas had no row.

| Option | Verdict |
|---|---|
| The writer reads the row after its first append | Standbys exist so that a failover needs no extent table. |
| Keep the row until the writer restarts | A removed node never restarts, and a memory snapshot can resume an earlier process. It would be a second rule beside the next one. |
| Fence the extent in every shard before deleting it | Chosen. It uses no clock, and the shards of the previous release enforce it too. |

One fence for each standby and shard would be too many: by calculation, 40 writers with 9 standbys each and 7,400 shards
need 2.7 million commits. So an empty extent waits for the end of its epoch, and one watermark fences them all. Its fence
files now stay for up to about 23 minutes instead of 5.5. A decommission never waited for such rows.

A sealed extent with bytes is fenced everywhere at once, so its space does not wait. Deleting its replicas nearly
suffices, because a disk refuses an append that would leave a hole. But a paused restore could recreate the prefix, and
one rule for all sealed extents needs no such argument. The cost is that their deletion needs every shard to answer.

The shard directory can be outdated, so the walk asks each shard for its end after fencing it.

Tests: `TestI14WriterWithAStoppedClockCannotCommitIntoADeletedStandby`, `TestI12FenceReachesShardsThatTheClientDoesNotKnow`.
`TestSealedStandbysAreReclaimedWhenTheirEpochEnds` and `TestFenceFilesOutlastTheEpochOfTheirExtentAndAreThenRemoved`
replace the two tests that required the deletion after 5.5 minutes. The latter first expected the removal one minute
after the epoch advanced, and failed: the standbys of live writers keep an epoch active for three more minutes.

## The other rules

| Rule | Finding |
|---|---|
| An upload expires after seven days and 144 epochs | **Fault.** A gateway that resumed after a week dated a new upload with its old wall time and its old map's epoch, so the next sweep could abort it. A shard now refuses a date below its fence watermark, and each leader raises its watermark every ten minutes. |
| An extent waits seven days for a failed, unexamined disk | **Fault.** A node that resumed after a week recorded a seal time that had already expired. The wait now also needs 144 epochs since the extent's allocation. |
| A writer is presumed dead, a disk lost, an epoch ended | These only start work. Fences and compare-and-set decide it. |
| An epoch lasts ten minutes | A stopped clock makes it longer, which only delays reclamation. |
| A disk reads the row, and then deletes its replica | It holds the replica's lock throughout, so a restore waits however long the pause is. |
| Repair and compaction update a row that they read long ago | Row versions are random, and a move is fenced like a commit. |
| Commit sessions | They use no clock. An evicted session is refused by its floor. |
| "The row is absent", "the bucket is absent" | These are reads under the leader lease, and are as safe as that lease. |
