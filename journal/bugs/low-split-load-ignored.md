# A shard above a low split load did not split

**Found by** a developer (a model), whose rerun of the script of [the poll storm](restart-poll-storm.md) reached 974 of its 1,500 shards in 400 s, with `--shard-split-load 1`.

**Cause.** A leader sampled one key access in 32, and a split needs a sampled key on each side. So it needed 64 accesses in one interval, whatever the split load was.
The script spreads its deletions over all shards, so its progress depended on the machine's throughput.

Release `b42705b` has the same limit. Side by side on a busy machine, it had 616 shards after 135 s, and `0ddb12e` had 515.
The likely reason for the difference is that [a deletion of an absent key](repeated-delete-stalls-shard.md) now writes no tombstone, and so counts as fewer accesses. That count is right.

**Fix.** Every access is offered to the reservoir of 128 keys. The simulation, which splits shards that have a sample, now requires the 32 accesses itself, so its faults stay the same.

**Cost.** A random number for each access. The mutex is taken only when the sample changes, which above about 25,000 accesses a second is less often than before. It was not measured.

**A regression.** An independent tester (a model) then split 500 keys into 237 shards with 30 listings a second and `--shard-split-load 300`. Each listing scans both halves,
and the need for 64 accesses had ended that recursion by accident. A split now needs those 64, unless the key accesses alone exceed the split load.

**Tests.** `TestLowLoadIsSampledCompletely`, `TestListingsWithFewKeyAccessesSplitNoShard`. The script now has its shards within a minute, on a quieter machine and with the disks in memory.
