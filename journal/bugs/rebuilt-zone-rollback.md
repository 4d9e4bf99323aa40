# The rollback of one zone silently lost a write of a rebuilt shard

**Found by** the developers (models), in memory, while following up [a known issue](../decisions/redundancy-limits.md): a shard that `tyto recover` left with
three voters in zone c and two in zone b commits in zone c alone.

| What then happens to zone c | Before | Now |
|---|---|---|
| It is lost | No leader, also when the four former voters return. A rebuild needs `--accept-data-loss` | The same |
| It is rolled back, and keeps its markers | A leader without the write | No leader. A rebuild needs `--accept-data-loss` |
| It is rolled back, and reboots | A leader that served the old value | No leader. A rebuild needs `--assume-intact-disks` |

**Cause.** Once every voter has answered, the most current log counted as proof, in a recovery and in `tyto recover`. That assumes that no
majority is rolled back, which for five voters or fewer takes only one zone.

**Fix.** Such a shard also needs a majority that is restored or matches its markers. A rebuild whose result has no entry after it in any log is exempt,
or it could never elect a leader. So a loss stays silent if the other zone has received nothing since the rebuild.

**Cost.** If a majority of such a shard reboots at once, it gives 503 until `tyto recover --confirm --assume-intact-disks`. An only voter needs that flag after each restart.

**Tests.** `TestLossOfTheMajorityZoneOfARebuiltShardIsReported`, `TestRebuiltShardServesAfterItsMajorityZoneRestartsWithMarkers`.
`TestOnlyVoterIsRebuiltAgainAfterItsRestart` expected the claim that nothing is lost, and now expects the warning.

## Failed attempt to keep one zone from committing

`chooseVoters` left out a voter of the larger zone, which gave two and two. Zone c then acknowledged nothing alone right after the rebuild, but did so again
a minute later, since the controller fills each zone. It and `checkReplacement` would need the rule too. Four voters tolerate only one failure, and the origin
is chosen after the voters are fixed in the fences, so it may be the one left out. The change was dropped.

Holding back acknowledgments until a second zone has the entry was not built: after that zone's loss the shard would keep a leader that cannot write,
which `tyto recover` does not rebuild. [A later fix](rebuilt-shard-commits-in-one-zone.md) does that, and makes the leader resign.
