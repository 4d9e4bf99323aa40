# A deletion hold stopped rebalancing in the simulation

Seed 180 timed out once: "the new machine has no replica of an old extent".

The run had corrupted the journal store of a5. After power losses, the restart recoveries of three shards timed that store out at 47.8 s,
which starts a deletion hold. a5 then replaced the store. An unreadable store cannot show that it has no later entry, so the hold
stays until `tyto release-hold`, as [the manual](../../docs/recovery.md#the-deletion-hold) says. Nodes still refused deletions at 3 min 29 s.
Rebalancing skips the extents that a hold covers.

| Option | Result |
|---|---|
| End the hold when the store is replaced | It could delete the bytes of a write whose only record is in that store. |
| Rebalance during a hold | No move can delete its source, so the disks fill without any client write. |
| **The simulated operator releases the hold** | The documented step. Limits and expectations are unchanged. |

`checkGrowth` releases a hold only if the test has damaged the journal disk of every node that it names, so a hold that an intact node
fails to resolve still stops the moves and fails the seed. `TestReplicasMoveAfterTheHoldOfALostStoreIsReleased` produces the hold directly.
The manual now says that a hold also stops rebalancing.
