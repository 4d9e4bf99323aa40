# A scrub counted a correctly refused deletion as a failure

**Found by** an independent tester (a model): `tyto scrub` once exited with 1 and `FAILED 1` on a healthy cluster that was rebalancing. It did not repeat in four attempts,
and the error was not logged, so the cause of that run is inferred.

**Cause.** The scrub finds a replica that its row does not list, and asks for its deletion. If a move has listed that disk meanwhile, the store refuses, as it must.

**Fix.** Such a replica counts as skipped. The next pass checks it again.

**Cost.** None.

**Test.** `TestReplicaThatIsListedDuringItsCheckIsNoFailure` forces that order, and failed before.
