# Rollbacks that cannot be detected

Each case has two executions that look the same to every reachable node. One is an ordinary fault after which the cluster must serve, and the other has lost a write.
The first three could be prevented by giving up that promise, so they are choices. The last two cannot be prevented at all.

## The last commits of a voter that was timed out

All machines reboot, and voter X stays down. In one execution no disk was rolled back. In the other, X and four others acknowledged a write, and those four were
rolled back. The eight voters are the same in both. A system that serves after a power failure with one dead machine serves without the write.

When X returns it reports a divergence if it knows that the entry was committed. But some voter must acknowledge an entry before anyone knows that, and
it can crash then. Its disk is the same as if it alone had received a write that was never acknowledged. Faster notices of commits shorten the 600 ms, and cannot remove them.

| option | verdict |
|---|---|
| Never time out a voter | Prevents the loss. Every power failure that kills one machine then needs an operator, whose only choice is to accept the same risk. |
| Report every such suffix as a divergence | A power failure under load would stop a voter and all its node's deletions, for writes that no client saw succeed. The shard has served without them anyway. |
| Replace it with a warning in the log | The former behavior. A voter that had been replaced meanwhile deleted the entries without even that. |
| **Save the entries in a file first, log an error and raise a metric** | Built, for an append, a snapshot and a removal (`TestLimitTimedOutVoterSavesTheEntriesThatItGivesUp`). |

This reports the loss and does not undo it: the file has the commands, and so the keys, while compaction may reclaim the objects' bytes.
A voter saves nothing if it was replaced and its shard has also been merged away, because it then never sees the shard's gaps.

## A snapshot of a virtual machine with its memory

Voter X is saved with its memory, acknowledges a write with four others, and is restored. Those four are down. Its disks, its marker and its process are those
of a machine that was only paused, and the remaining four voters never heard of the write. Five voters must serve after a pause, with a zone and a disk lost.

| option | verdict |
|---|---|
| Recover after every long pause or lost connection | X would need five other voters, so a pause would stop a shard that has a zone and a disk down. A clock that the snapshot restores shows no pause. |
| The hypervisor's generation ID | It is the missing fact. Linux uses it to reseed its random numbers, and not every hypervisor supplies it. Not built or tested. |

Restore disks only, and boot. Test: `TestLimitSnapshotWithTheMarkerHidesAWrite`.

## Four stores that return to their markers

The five stores that answer are the same, byte for byte, as after a restart with a zone and a disk lost. [The options](../bugs/stores-restored-with-their-markers.md)
each give up that promise. Test: `TestLimitFourStoresRestoredWithTheirMarkersHideAWrite`.

## Snapshots of different instants

The journals are saved after an overwrite and the data disks before it. The backup then has no byte of the new version, and no record of the old one.
Keeping old records would allow an answer, but it would be a version that the journal knows to be replaced. In the other order, compaction has had time to delete
the old bytes, and the new ones have no record, like those of a PUT that failed. Any fixed delay of deletions only bounds the skew that is tolerated.
The loss is reported (`TestStatusIsNeverHealthyAfterARestoreWithAnUnreadableObject`).

## A copy with the original's join list

A node that was restored onto a new machine has the same disks, token and flags as a copy for a test, and in both cases its former process is silent.
[Only the operator knows](../bugs/copy-with-mixed-seeds-replaces-original.md) whether that will return, and says so with another token.
Test: `TestLimitCopyWithTheOriginalJoinListCountsAsAMove`.
