# A scrub counted a correctly refused deletion as a failure

**Found by** an independent tester (a model): `tyto scrub` once exited with 1 and `FAILED 1` on a healthy cluster that was rebalancing. It did not repeat in four attempts,
and the error was not logged, so the cause of that run is inferred.

**Cause.** The scrub finds a replica that its row does not list, and asks for its deletion. If a move has listed that disk meanwhile, the store refuses, as it must.

**Fix.** Such a replica counts as skipped. The next pass checks it again.

**The same kind.** Since 89b23fd a node defers deletions briefly after its start. A scrub at that moment counted each orphan as failed, and exited with 1
(two of two runs on real processes). Such an orphan counts as skipped too.

**Cost.** None.

**Tests.** `TestReplicaThatIsListedDuringItsCheckIsNoFailure` forces that order, and `TestOrphanWhoseDeletionIsSuspendedDoesNotFailAScrub` the deferral. Both failed before.
