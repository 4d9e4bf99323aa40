# Review of forced recovery by exclusion

This is a model's review, by reading. Nothing was run, so each finding is a hypothesis until a test reproduces it. It covers the design
and its first, unmerged implementation. The function names are those of that implementation, and later commits may have closed a finding.

## Loss of data or of the whole cluster

### 1. A restored copy supersedes its original

1. Restore node `a` at another address on an isolated network, with its original `--join` list.
2. Run a forced recovery there, which is the way to read the backup of one node.
3. End the isolation. The copy probes the original nodes, which its map lists as down.

`Keeper.checkPeer` is `Joiner.CheckCaller`. That accepts a caller that knows all seeds even while the original of its ID answers, so that the controller
can stop the duplicate. Here the receiver instead records `superseded-by` and relays it. All original nodes then rejoin the copy.

**Change:** for exchanges and adoptions, refuse a peer if another process answers for its node ID at the listed address, whatever its seeds.
Two cases remain: the original of that node is down, or the copy has its address. Require another token for a forced recovery of a copy.

### 2. An abandoned recovery supersedes a later one

1. Run the command twice on `a`. The first run fails after `Adopt`, so the second makes number 2. Then `a` dies.
2. Recover on `b`, `c` and `d`, which makes number 1. Serve for weeks, and decommission `a`.
3. Start `a`.

`IncarnationID.Compare` orders by number, so `a` wins, and `CheckCaller` accepts a node that the map lacks if its seeds are known.

**Change:** in `NewChild`, use `max(highest number + 1, Unix seconds)`. The operator's latest command then wins, as far as the clocks agree.

### 3. The kept stores can never be used again

1. Run the command by mistake on one node that is cut off. The other eight acknowledge writes for hours.
2. Repair the network.

The eight rejoin within seconds (`Keeper.Run`, `tryRejoin`). From then on `checkAdmission` refuses their old stores, and `State.Merge` never lowers an
incarnation. "Stop the winner and rerun the command" works only before the rejoin, so the hold keeps bytes that no procedure can read.

**Change:** a superseded node that had a controller later than the winner's wall time stays at 503 until an operator confirms the rejoin.
Nodes that were down still return unattended. At the least, test and document how to return to the old stores.

### 4. A member's closed store is excluded without a hold

1. Node `a` has an open store and a closed one with later entries, as when two stores alternate.
2. Run the command. The open store answers, so `a` is listed as a member.

`publishIncarnation` holds only for the nodes without a member store, which breaks invariant 5. `Manager.Adopt` does not call `addUnreadStore`. So, until
a restart, `compareClosedStores` judges the closed store by its saved positions, which lack the last second and the unapplied entries, and `removeOldStores` can delete it.

**Change:** put every storage node into `UnresolvedNodes`; a member with one store resolves itself by its heartbeat. Mark the other stores as unread in `Adopt`.
Name the closed stores in the dry run.

### 5. The store of a discarded range counts as resolved

An empty shard has a new ID, so `ListDivergedShards` finds no term gap for the old one. `ListDiscardedShards` exists for this, but nothing calls it.
A returning store with the only rows of that range is resolved and deleted, the hold ends, and the orphan check deletes the bytes.

**Change:** call it in `compareClosedStores` for excluded stores, and test the return of a voter after `--discard-lost-ranges`.

### 6. One survey of 2 s excludes a healthy node

The confirming run plans again, and `NewChild` takes the stores of that single survey. A store that is reopening or slow is excluded for good, although the dry run
listed it as a member, and it may have the most current log. A shard that had a bare majority with it is then rebuilt from a minority. With 120 nodes, one late answer is likely.

**Change:** repeat the survey for some seconds while any node is missing. Refuse while a node answers `incarnation.Survey` with the same state and a
store, but not the journal survey. Optionally, pass the dry run's excluded nodes to the confirming run, and refuse any other.

## Unavailability

### 7. The hold fills the cluster

Only `serveDelete` checks `IsDeletionHeld`. Compaction still copies the live frames of held extents, and rebalancing still copies replicas, but neither frees a byte.
So usage rises without client writes, and compaction may use the reserve. The hold also lacks the exemption of `IsDeletionSuspended` for a store on a full data
disk. If the root shard stops for lack of space, `tyto release-hold` cannot commit.

**Change:** compaction and rebalancing skip held extents.

### 8. An incarnation that never serves stops a healthy cluster

1. `a` adopts an incarnation and dies before any rebuild. The other eight return and serve in incarnation 0.
2. Start `a`, which still has no leader.

The eight are superseded, and wait for `IsServing` without a limit. The same follows a restore of all nodes from before a recovery, if one
superseded storage node was not restored: `learnFromReport` accepts its `SupersededBy`, although the winner no longer exists.

**Change:** the safe exit exists, which is a forced recovery on the superseded nodes. Name it in the error of `checkSuperseded` and in the restore procedure.

### 9. Journals from before two recoveries cannot be opened

Restore only the journal disks, from before two incarnations. One rerun of the command suffices for two. `loadIncarnationState` takes the highest record of the data
disks, and `Admits` accepts only the parent. Every store is excluded, `replaceStore` waits for leaders, and `Adopt` refuses a node without an open store. No command ends this.
A damaged `incarnation` file of a sole survivor has the same effect.

**Change:** admit a listed store from any lower incarnation that is an ancestor, which needs the ancestors' IDs in the record. Store the file twice, like the label.

### 10. A node that the winner's map lacks is told to erase its disks

A node joins after the members' last map, or joins a sibling incarnation. `checkRegistration` refuses its rejoin if its ID is at most `LastNodeId`, and says "empty its disks".
It is in no hold. It may have a kept store, and the only replicas of extents that rebalancing has moved and that the winner references.

**Change:** register it under a new ID with its data disks. At the least, do not advise erasing them before a scrub has passed.

## Service after contact

### 11. A gateway that reaches both sides stops neither

`learnFromReport` ignores gateways, because one can outlast a restore. So two histories serve for as long as only gateways reach both.

**Change:** also accept a gateway's report if `IsServing` is set. A gateway that has outlasted a restore has no controller in its incarnation.

### 12. A superseded node serves until its disks have answered

`ApplyState` first waits for `saveIncarnationState` on every disk, and only then stops the node. A stalled disk delays that by up to 30 s.

**Change:** on supersession, stop serving first, and then save.

### 13. The promise of 4.5 s is too strong

`describeExclusion` counts the root voters and storage nodes of the local map, which may be outdated. Also, an upload that was authenticated before the lease ended may still commit.

**Change:** take the root voters from the survey, and say "accept no new request".

### 14. Revocations reach the winner only with a rejoin

A key that the excluded side has revoked works on the winner until a superseded node rejoins. `Map.RevokedAccessKeys` keeps 100 IDs, so earlier ones stay valid.

**Change:** state both limits, and keep the advice to check `tyto key list`.

## Examined without a finding

- Bucket IDs, the IDs of split shards and 40 bits of each extent ID are random, so the two sides do not reuse them.
- Two commands with a common member conflict at the reservation or at the comparison of the parent.
- A member that dies after `Adopt` blocks the rebuild (`checkMembers`), and is not omitted silently.
- A rebuild without the root shard is refused, also with `--discard-lost-ranges`.

## Not examined

The code of key leases in `internal/coherence`, of the orphan check and of compaction's moves; only their documents were read. The transport's identity check.
The fences and watermark that an empty shard lacks. Compaction on the excluded side before contact: it can delete an extent that the winner references, and
the object then depends on the orphan check keeping the moved copy. That case needs a test.
