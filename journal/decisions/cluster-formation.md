# Forming a cluster, and knowing whose disk is whose

## Problem

`tyto server --join ADDR,...` has no "init" step, so nine empty nodes must agree on one first map by
themselves. The same code runs when a node has lost every disk, and that node must not mistake its
amnesia for a new cluster. A second cluster that answers 404 for every key is the worst failure that
this system can have. This was reasoned out before the code; there are no measurements in this entry.

## Options

1. **An explicit `tyto init`**, as in CockroachDB. Safest, but one more step, and a StatefulSet or a
   systemd fleet needs an out-of-band job for it.
2. **The first address in `--join` forms the cluster.** Rejected: when that node is replaced with
   empty disks, it forms a second one.
3. **Unanimity of the seeds** (chosen). The seed with the lowest name forms a cluster only when every
   seed answers "I have never been in a cluster", and only from nine or more nodes that say the same
   and have the same seed list. A silent seed blocks formation, which is right: it may be the one that
   remembers. A second cluster needs all seeds and nine nodes wiped at once.

## Details that turned out to matter

- The first members get the map from any seed that has it, not from the controller, because the
  controller is the leader of a shard that cannot exist until they have it.
- The initial shards stay in the map for good. With more than nine nodes the root shard can start and
  advance the map before another shard's voters have seen version 1.
- The journal store's identity is the name of its directory. A deleted store therefore cannot come
  back as an empty store with the old ID, and a replacement can live on the same disk as a corrupt one.
- The first idea was "when the store fails, create a new one". That destroys the cluster when the
  journal disks of five nodes fill at the same time: all five discard their identity, and no majority
  is left to admit the new ones. Now a store is given up only while the controller answers without it,
  and its files stay until no shard lists it.
- At start the store that the saved map lists wins over the newest one. A boot with the journal disk
  unmounted creates a newer, empty store, and the next boot must go back to the real one.
- A failed data disk that returns with its label keeps its ID. Issuing a new ID is simpler, but a
  transient fault across many disks (a controller reset, a missed mount) would then lose data.

## Registration is the heartbeat

There is no separate register, add-disk or replace-store call. Each heartbeat describes the node in
full, and the controller reconciles the map with it in one batched compare-and-set. A lost or repeated
message needs no handling, and a restart of 120 nodes costs a few map writes instead of 120.
