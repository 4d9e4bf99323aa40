# A rebuild made a diverged store a voter

**Found by** an independent tester (a model), with processes.

**Symptom.** One node had diverged after a rollback, and only one other node survived. `tyto recover --accept-data-loss` made both voters and reported success, but no shard elected a leader.

**Cause.** The choice of the new voters omitted only the stores that a rebuild had superseded. A store that diverged after a rollback refuses the rebuilt shard too.

**Fix.** The choice omits a store with an overlapping diverged replica, unless the most current survivor has diverged too and their term gaps show no conflict.
That exception keeps the rebuild of a returning history.

A first version compared only the reports of divergence, and failed its test: a survivor of the serving history that has no majority can report one too.

**Cost.** The rebuilt shard can have fewer voters, and refuses writes while they are all in one zone.

**Test.** `TestRebuildOfTheServingHistoryOmitsDivergedStores`. The tester's script passes with the fix.
