# A decommissioned gateway committed uploads

**Found by** a tester (a model), on real processes, in 11 of 11 runs.

**Symptom.** Two gateways of 0.3 were paused or cut off with uploads in progress, and were decommissioned to complete the upgrade. The bucket then got versioning,
default encryption and a `Deny`, and the uploader's key was revoked. When the gateways returned, 8 to 16 of each one's 16 uploads committed in the 0.4 s
before the controller refused its heartbeat. Each replaced an object that was then in no version.

**Cause.** Only the controller refused a removed node or a retired protocol. The other nodes stopped calling such a peer, and went on serving it.
The shards' floors stop a gateway only if it knows of them, and every release adds rules that the one before does not know.

**Fix.** The transport refuses each request of a node that the local map has removed, or whose protocol version is below the cluster's (`View.IsRetired`).
The check reads the same snapshot as `Supports`, so a node never uses a feature while it serves a peer that lacks it.
A removal returns only after the nodes that are up have the new map.

| Option | Outcome |
|---|---|
| Check the peer in `serveCommit` | It covers one of over 50 methods. A removed node could still read, forward a commit through a voter, or delete replicas |
| Refuse the connection | The node would never receive the refusal that stops it, and a release that is already out cannot be taught another way |
| Raise a floor in each shard | A gateway takes the new floor from the refusal and repeats its command |
| **Refuse every method but those that deliver the refusal** | Chosen. A new method is refused unless it says otherwise |

The exempt methods are the joins, the search for a leader, discovery, and the controller's heartbeat, changes and reports. The last two let a node finish its own `tyto decommission`.

A first draft would have refused a node's calls to itself, which have no hello and so protocol version 0.

**Cost.** One atomic load and one map lookup for each request between nodes.

**Limits.** A leader that is cut off from the controller learns of the removal later, and does not use the new protocol until then either.
A former process of a node that has registered again with the same version is served until the controller stops it, since a node that has moved looks the same. It obeys every floor.

**Tests.** `TestRemovedGatewayCommitsAndServesNothing`, which fails with the failpoint `serve-retired-caller`; `TestRetiredCallerReachesOnlyTheMethodsThatStopIt`; `TestNodeIsRetiredByItsRemovalOrByACompleteUpgrade`.
