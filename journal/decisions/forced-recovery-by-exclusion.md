# Forced recovery excludes the absent journal stores

## Problem

In release 0.3, `tyto recover --accept-data-loss` forked single shards and let the absent stores return. Each pair of histories then had to be
reconciled across splits and merges. Thirteen known issues came from that, four of them losses, and each fix had added one more comparison.
Two shards could keep different histories, a superseded root shard could hand out a bucket that the winner lacked, and a scrub on nine processes
deleted all five copies of a write that only the stores of the absent nodes listed.

TiKV tombstones the failed stores, CockroachDB decommissions the dead nodes, and an etcd restore makes a new cluster. None lets them vote again.

## Decision

A forced recovery starts a **cluster incarnation**, which lists its member stores. The rebuilds follow only after that.

| Rule | Where | Failpoint |
|---|---|---|
| Nodes of different incarnations exchange only joins | `rpc.Identity` | `connect-to-other-incarnation` |
| A shard is rebuilt from a minority only after all members have durably adopted the incarnation | `incarnation.Adopt`, `journal` | |
| A store passes into an incarnation only if that lists it, and the store is in an ancestor | `journalstore` | `adopt-unlisted-store` |
| A node that learns of a higher incarnation without its store records that, and serves nothing from its own again | `incarnation.Keeper` | `ignore-higher-incarnation` |
| No replica that an excluded store may reference is deleted until that store is resolved | `topology.DeletionHold` | `delete-despite-hold`, `resolve-unread-store` |

Two recoveries may both succeed. They are then two clusters, and the later one wins whole. No shard is compared with another to decide that.

An excluded node restarts within its process, fetches the winner's map, and gets a new store beside its old data disks. It reads the log of the
old store without opening it for Raft. A store without later entries is deleted. Any other is reported as diverged, and keeps the hold.

## Rejected

- **A majority of the storage nodes must agree.** With nine nodes, a lost majority leaves at most four. With 120, five excluded nodes can still be a shard's majority.
- **A restore as a new incarnation.** A restore test that reached production would supersede it.
- **Incarnations in extent fences.** The check of each connection covers them.
- **Stopping an excluded node in place.** An upload that was authenticated earlier could still commit, and every cache and session would need an invalidation of its own. A restart ends all of them.
- **A superseded node without services.** Keeping that side needs the plan, and so open stores, before the adoption.
- **Waiting for the operator before a node with later writes rejoins.** Under load nearly every crashed node has such writes, and its data disks may have the only replicas of objects that the winner lists. The node rejoins, and a file `keep` in the old store undoes that.

## What the first design got wrong

A [review](../reviews/forced-recovery-design.md) and the scenario test found these before the first release.

| First design | Failure | Now |
|---|---|---|
| Order by a counter, then by time | An abandoned node that had run the command twice beat a cluster that had run it once, weeks later | Order by time, raised above every known incarnation |
| Admit a store only from the parent | Journals restored from before two recoveries could never be opened | Any ancestor. Restart recovery covers the rollback |
| Judge an old store by its saved positions | They lack the last second, and entries that a leader had acknowledged but this replica had not applied | Read the last log position. An entry in flight can then cause a false report, which is the safe error |
| Superseded stores keep running Raft among themselves | Five of them elected leaders while the winner was incomplete, and those empty entries made all five count as diverged | They drop Raft messages, and answer only surveys |
| Hold only for nodes without a member store | A member's closed store is excluded too | Every storage node resolves itself by a heartbeat |
| Hold extents below an epoch | An excluded side that ran for over 64 epochs wrote later extents | The excluded nodes hold all their replicas |
| A diverged node gets no voters | After a recovery on one node the shards stayed at one voter | An excluded store does not count against the new one |
| Check a peer as for any connection | That check admits a duplicate with the right seeds, so that the controller can stop it. A recovered copy of one node would have superseded its original | A peer is refused while another process answers for its ID |
| Adopt on all members at once | Two commands could each win some members, and the higher would supersede nodes that it needed | A reservation in the order of the stores comes first |
| Clear the bucket cache | A read in flight put the bucket back, and an upload kept it | The adoption counts as a rebuild of every shard, so both read the bucket again |

The first design also had no way to end the hold for a journal disk that is lost, short of a decommission. `tyto release-hold` does that.

## The hold after a restart recovery

A shard that times out a silent voter may continue without its writes. Only that node could know, and not if it came back without the store and its
saved positions. Now the nodes that timed it out report it, and the same hold applies until it has compared its store. Each disk lists the node's stores,
so the loss of the one disk with the positions does not hide them.

## Access keys

The map lists the last 100 revoked key IDs. A node that rejoins makes the winner revoke those of its old map first. Comparing the two key sets instead
could not tell a revocation from a key that was created later.

## Limits

No system can prevent the first two.

- Before contact, an excluded majority acknowledges writes. They end up only in its kept stores.
- A key that only the excluded side has revoked works on the winner until a node of that side rejoins.
- A recovered copy with the original's token and seeds supersedes it if the originals of its nodes are down. That is the same, message for message, as a recovery after a move.
- A node that joined after the members' last map is refused, as before. Its disks stay untouched.
- Positions that a node saved before a restore make an absent store count as diverged. The node cannot tell a journal disk that was replaced from one that was unmounted and not restored, which would hold those writes.

## Tests

`TestForcedRecoveriesEndWithOneHistory` runs competing, repeated, interrupted and undone recoveries. Each must end with one history on every node, and with
the replicas of the loser's write intact after two scrubs and compaction.
