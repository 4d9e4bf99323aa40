# A shard that a superseded majority split off after a merge kept its leader

**Found by** an independent tester (a model), with processes.

**Symptom.** A minority was rebuilt behind a partition. The majority merged shard X into its parent P, and split Y off in the former range of X.
After the partition healed, Y kept its leader and was not reported as diverged. Three nodes returned its values until they had the winner's cluster map.

**Cause.** Y overlaps only the rebuilt X, but its ancestry names only P. X has no gap of P's rebuild and Y has none of X, so [no comparison](split-of-superseded-rebuild-serves.md) found the conflict.

**Fix.** A shard that a common ancestor split off later than X can overlap X only in a history that has absorbed X. If X also descends from a later rebuild than any that Y knows,
that history lacks the rebuild, and X supersedes Y. The rule yields if Y excludes X, so that the two never stop each other.

Comparing only the rebuilds of X was rejected. A rebuild of P that has missed the merge takes the range without the gaps of X, and an outdated replica of X would then stop Y.
The history IDs order those two rebuilds by their wall times.

**Cost.** None in formats or messages. The rule needs history IDs, so it omits rebuilds before the upgrade from `b42705b` is complete.

**Tests.** `TestShardSplitFromTheRangeThatAnExcludedMajorityHasMergedStops`, and `TestOutdatedReplicaOfARebuiltShardDoesNotStopALaterSplitOfItsRange` for the opposite case.
The tester's script passes with the fix (1 run).
