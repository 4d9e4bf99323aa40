# After a restore, a newer saved map kept voters that the shards had lost

**Found by** an independent tester (a model), on real processes.

**Symptom.** After the backup a journal disk was replaced. At the restore one disk kept a later cluster map: it was added since, or its snapshot was later.
No object was lost, but the status stayed at `6 of 6 shards have 8 of 9 live voters`, and a decommission of that node never ended.

**Cause.** The controller continues from the newest saved map. Its entries had higher generations than the restored replicas, so `isNewerThanDirectory` discarded the leaders' reports.

**Fix.** A leader whose directory has another descriptor of the same range, in no lower a generation, commits a change of members that only raises its generation above that one.
The directory's rule is unchanged. A former leader can see such an entry in plain operation, but cannot commit the change.

**Rejected**, from reading the code:

- The controller accepts a lower generation from a current leader. It cannot tell that report from a delayed one, and the routers would keep the higher generation.
- Raising the generation unconditionally. If only former voters were rolled back, the listed ones may still serve, and the gateways would leave them for the older history.
  So every listed member must be caught up with this leader, or have a store that the map no longer lists. A majority [was not enough](raised-generation-deletes-newer-replica.md).

**Later cases.**

- The lost history has a rebuild. Its entry used to stay, because superseded replicas stopped by it. [Incarnations](../decisions/forced-recovery-by-exclusion.md) do that now, so the leader replaces it too.
- A listed voter is a store that the map still has and that does not follow the leader. It may hold the lost writes, so the status is rightly unhealthy, but it did not say why,
  and a decommission waited for ever. The status now names the node, and the decommission of a node that is down lets the leader correct the entry.

**Cost.** One binary search of the directory for each leader and tick. No format or message changes.

**Tests.** `TestRestoreWithANewerMapReplacesItsLostVoters`, `TestLeaderRaisesItsGenerationOnlyAboveLostMembers`, `TestFormerLeaderCannotRaiseItsGeneration`.
The tester's script fails without the fix and passes with it, with either trigger, and its decommission ends.
