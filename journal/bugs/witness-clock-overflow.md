# The witnessed clock could overflow

**Found by** an independent review of the code (a model), with a unit test. It was never seen on a running cluster.

**Cause.** Each answer of a witness whose own clock may have stopped adds a minute to the gateway's clock, to end all leases. With a stopped witness and
constant reads, the 292 years of an `int64` pass in days. A negative time would make every expired lease valid. Only `--coherence lease` and `validate` use this clock.

**Fix.** After 146 years of added time the clock confirms nothing, so reads go through a quorum until the node restarts. Resetting the clock was rejected,
because stored leases would become valid again.

**Test.** `TestClockStopsConfirmingBeforeItOverflows`.
