# A shard with one voter elected no leader after that voter restarted

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs. Release 0.2 has the bug too.

**Symptom.** `tyto recover --accept-data-loss` left the shards with one voter, which restarted before others were added. Every key gave 503 with all nine nodes running.
The command then refused another rebuild: `the shard has changed since the survey`.

**Causes.** There were two.

1. A restarted replica computed its floor only when another voter answered its poll, and this one has nobody to poll.
2. After fencing the survivors, a rebuild assesses the shard again, and took its own fence for that of an interrupted rebuild. Such a fence needs a majority of its new voters,
   but only the one survivor of nine new voters had been asked. Every rebuild whose survivors were at most half of the new voters failed the same way.

**Fix.** A sole voter whose disk matches its marker completes its recovery alone, unless the directory has a newer membership. The second assessment omits the rebuild's own fence.

**Rejected:** computing the floor without the marker. A sole voter whose disk was rolled back to before it added others would serve beside them. After a reboot
the shard therefore still needs `tyto recover --confirm --assume-intact-disks`, like any majority that reboots at once.

**A sole voter could not resign either.** The library's quorum check never deposes a leader that is a quorum alone, so one with a disk delay of 10 s logged its resignation 82 times
and kept its term. It now steps down into the next term.

**Tests.** `sole_voter_test.go` in `internal/journal`.
