# After a restore, objects stayed unreadable although their bytes existed

**Found** by an independent tester (a model), who [restored](restore-with-a-newer-node-deletes-objects.md) a newer shard with the moves of a compaction
beside an older one without the deletions. 40 to 48 of 96 objects stayed unreadable.

**Cause.** Only an evacuation copies the source of a lost move again, and that needs an extent that is 60% dead. A sample has no write IDs, so an estimate cannot see such a frame.

**Fix.** A measurement already reads the owner of every frame. Its query now has the write IDs too, and a frame whose relocation lacks two complete replicas qualifies its extent.
Routine measurements take 11 days for 1 TB. So a leader that has an extent with unreadable bytes tells all storage nodes every 10 s, and they measure their unmeasured extents without that rate limit.

| alternative | why it was not built |
|---|---|
| Put write IDs in the sample | It has at most 48 frames, and existing extents lack them. |
| Record the source in a moved segment | It changes the format of records, and misses earlier moves. |
| Measure every extent after each start | Every restart would read all data, also without a loss. |

**Result.** On 12 processes, one node's journal had the moves of 20 objects, and was no voter of the shard with the deletions. With `667b28f`, 16 were still unreadable
after 200 s. With the fix, all were readable after 47 s, and the status was healthy after 67 s (one run each).

**Cost.** While any bytes are unreadable, for whatever reason, each leader reads the headers and keys of its extents once, at background priority and for at most half of the time.
For small objects that is most of the data. It was not measured on a large cluster. One new one-way RPC method, and about 20 bytes more for each frame in a measurement's query.

**Tests.** `TestSourceOfALostMoveIsEvacuatedWhileMostlyLive`, `TestUnmeasuredExtentsHavePriorityOnlyWhileBytesAreUnreadable`, `TestRestoreWithALostMoveFromAMostlyLiveExtentKeepsTheObject`.
