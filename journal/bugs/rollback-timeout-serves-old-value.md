# A timeout is no proof that no write is missing

This entry has the design for five bugs and two regressions. The others have short entries that refer to it.

## Found

The limit was in the documents. An independent tester (a model) reproduced it: four voters miss a write, one zone is rolled back, and the
other two holders are paused. After 17 s the shard served the old value, and kept it when the holders returned.

## Cause

After 15 s, `computeFloor` took the most current reachable log, however many voters were silent. A write has five holders, so with k voters
silent, 5 − k rollbacks hide it.

The same wait caused two regressions from protocol version 1. A restart of two zones with the third down stopped service for 15 s, and a
journal disk that failed within those 15 s left five voters that could never recover.

## Fix

- A recovery outwaits at most one of nine voters, and none once a marker has shown a rollback.
- That alone would make every wide restart with a zone down an outage. So each store keeps a [marker](../../docs/recovery.md#the-marker) on tmpfs,
  and a replica whose disk matches it needs no floor from others.
- `tyto status` names the awaited nodes, and `tyto recover` lists the shard.

| option | verdict |
|---|---|
| Record the last synced frame of the log | Misses a database that has lost its last flush. The marker records each replica's promises instead, which are what matters. |
| Let a marker expire, in case the disk has run on another machine | A clock again, and a cluster that was stopped for longer would need an operator. An intact replica keeps its boot ID instead, so a later boot is known to one of the four voters that must confirm it. |
| Take the replica's own last entry as its floor | A split that it had logged but not applied would then create a replica that has to poll. The marker keeps the earlier floor. |
| Keep only the replica's own boot ID | A restarted voter would forget the boots that void the acknowledgments of others. |

## Cost

| case | before | now |
|---|---|---|
| A zone is down, and several processes restart | 17 s | 2 s and an election |
| A zone and a journal disk are down, and a process restarts | an operator | 2 s and an election |
| A zone is down, and two or more machines reboot together | 17 s | the zone's return, or an operator |
| All machines reboot, and one voter is dead | 17 s | 17 s, by the assumption that no four disks lost the same write |
| All machines reboot, and two voters are dead | 17 s | an operator |

Each group commit adds one write to tmpfs, of about 200 bytes for each shard in it, under the store's mutex. Its effect on throughput was not measured.
Reports and surveys have new fields that older versions ignore. The disk format gains one field in a rebuild's fence.

A snapshot of a virtual machine's memory and disks is not detected. Nodes of protocol version 2 still outwait any number of voters.

## Tests

`TestShardWaitsForTheOnlyHoldersOfAWrite`, `TestOutdatedMarkerIsNoProof`, `TestMarkerDetectsADamagedLastFrame` and
`TestFiveIntactVotersServeAfterEachRestart`, with the mutants of `TestMarkerRules`. The tests of diverged replicas set `MaxSilentVoters` to create
them, because protocol version 2 can leave them behind.
