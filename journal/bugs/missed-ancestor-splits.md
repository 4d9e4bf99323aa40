# A voter that missed 18 generations of splits could not complete a majority

**Found** as a documented limit, and shown in a unit test by an independent tester (a model). With a zone and one more voter lost, the newest shard had no leader.

**Cause.** A new replica skips recovery if one of its last 17 splits happened after the store's start, in a shard that the store had. Beyond that it needed five reports.

**Fix.** A shard owns its start key for life. So the store remembers the range of each recovered replica that it closes, and a shard of a later generation
that starts in such a range is new too. A longer list of origins would only have moved the limit, and is written with every batch.

**Cost.** One descriptor in memory for each such replica. The ranges and the floors of removed replicas do not outlast the process. A store that has had no ancestor
since its start must still poll.

**Test.** `TestReplicaThatMissedManyGenerationsCompletesABareMajority`.
