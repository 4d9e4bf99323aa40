# Splits, merges and the rebuild of a lost shard

## Splits conflict with restart recovery

Every new replica was to poll five other voters before taking part (I3). Two failures followed, and the
directed tests had found neither.

1. One of the first four seeds of the fault test left a shard without a leader for good. Five stores applied a
   split. The other four caught up by a snapshot of the left half, and so never created the right one. Five
   replicas cannot each hear five others, and only a leader sent snapshots. Now any replica without a
   leader sends one to a member that has none. That could let an outdated replica rebuild an old
   membership on stores that had deleted theirs, so a removal leaves a tombstone.
2. The whole-cluster simulation split a shard while a zone and a journal disk were lost. The parent served
   with five voters and the new shard could not, without any restart. The wrong guess was that a replica
   cannot tell a replayed split from a live one. It can: its recovery floor is at least as current as every
   entry committed before its start, so a split above the floor is new, and needs no poll.
3. One simulation seed in 210 still ended that way: a survivor had missed the split and got the new shard by
   snapshot. The shard's state now names the entry that created it, so the same comparison applies. One seed in
   5,000 then had the parent merged away first, so a store remembers the floors of the replicas that it removes.
   A store that never had the parent still had to poll, and seed 72575 hit that: it missed two splits and a merge, and then a zone and a journal
   disk were lost. A shard is newer than each of its ancestors, so its state now also names the entries that created the last 16 of them, and any one serves.
   `TestReplicaThatNeverHadTheParentCompletesABareMajority` failed 5 of 5 runs before, and passes 20 of 20. The first attempt failed too, because each
   applied entry copies the state field by field. A store that had none of those ancestors must still poll.
   A review showed one way to defeat the comparison, for a parent as for an ancestor: a store is rolled back to before a `tyto recover`, and takes its floor
   from the old majority, which is running again. That violates the command's stated condition and already splits the shard's history, so it is left.

A split flushes the memtable before the new shard starts. That costs a pause (a full memtable took 150 to
180 ms to flush) and spares the replay a log that belongs to no replica.

## Merges

The usual protocol gives both shards the same voters, freezes the right one, waits for all its replicas, and
moves no data. It needs voter moves before each merge, all nine replicas alive, and an abort path. It was not
built, because the only shards worth merging are those that retention has emptied.

Instead the right shard, of at most 4 MiB, freezes irrevocably, and its rows travel in one entry of the left
shard. A frozen state never changes, so any replica can offer it, any number of times. Two cases needed care:

- An old offer could arrive after the merge and a new split at the same key. Each boundary therefore has an ID.
- A lagging store can receive the shard of that later split before it applies the merge. It then stops
  applying the left shard and asks for a snapshot.

The cost is that the keys are unavailable from the freeze until the neighbor commits: under 300 ms in virtual
time, and for as long as the neighbor has no majority.

## Policy

Leaders decide alone and draw random shard IDs, so resizing needs no controller. A split by load tests the
previous interval's median key on the current interval's sample. Time-ordered keys and a single hot key fail
that test, and no split would help them. The threshold of 60,000 accesses a second is an estimate for nine
nodes; [scale-out.md](../measurements/scale-out.md) says why it is lower on more.

## Rebuild

Keeping nine voters, dead ones included, needs six reachable stores for the polls. A rebuild therefore keeps
only reachable stores, and the controller adds voters afterwards. It also raises the generation, term and index
far above any lost voter's, so one that returns is removed or overwritten.
