# One zone of a rebuilt shard acknowledged writes alone

**Found by** a review of the project's records (a model), and reproduced in memory.

**Symptom.** `tyto recover` left three voters in one zone and two in another. With those two stopped, a DELETE succeeded. If the larger zone was then
rolled back to the rebuild, the shard served without such a write, and nothing reported it.

**Cause.** Raft counts voters. A majority spans two zones only from six voters on.

**Fix.**

- If one zone holds a majority and another has a voter, a commit, a lease and a pre-vote each need a voter outside the larger zone. The library gets
  the larger zone's acknowledgments only up to the index that such a voter has synced. The rest is replayed later, through the same checks of age and boot ID.
- The rule for leases and pre-votes answers [the earlier objection](rebuilt-zone-rollback.md): without its second zone the shard has no leader, so `tyto recover` lists it.
- A shard with all voters in one zone must commit, or it could never add a voter. So the metadata server refuses its writes to objects and buckets instead,
  and the status says why. Changes of the cluster map, which holds the access keys, and of extent rows still commit in that zone.

Leaving a survivor out of the membership had [failed before](rebuilt-zone-rollback.md). This fix changes no membership, message or format.

**Cost.** If the voters outside the larger zone stop, the shard gives 503 until one returns or `tyto recover` runs, where it served before. A cluster that was
rebuilt in one zone is read-only. Its refusal is `SlowDown`, the only 503 that gateways of every version take as final without also refusing reads.
Shards with six voters or more are not affected.

**Tests.** `TestOneZoneOfARebuiltShardAcknowledgesNoWrite`, `TestRebuiltShardHasNoLeaderWithoutItsSecondZone`,
`TestRebuiltShardCommitsOnlyAfterItsSecondZoneHasAnswered`, `TestZoneRolledBackToARebuildLosesNoAcknowledgedWrite`.
Two earlier tests need a commit in one zone, as a leader of protocol version 2 makes it. Their setup now hides the zones from the leader.
