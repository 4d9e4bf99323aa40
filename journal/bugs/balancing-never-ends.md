# Under a constant load, leaders, voters and the controller moved without end

**Found by** a tester (a model), after a run on 120 machines had 3,741 elections and 6,615 voter moves in five minutes without a fault.

**Symptom.** Twelve nodes with 32 listings a second on each shard made 96 to 137 leader moves, 28 to 68 voter moves and 15 changes of the controller in 40 s. With 16 or 55 listings they made none.

**Cause.** Hot and cold shards were levelled apart, so a shard that crossed 500 key accesses a second changed the cold counts of nine nodes. One raw sample decided its class, and counts could differ by only one.
Cold shards moved in the order of their IDs, so the root shard went first, and each new controller started again from raw samples.
The bursts of the garbage measurement counted as load too. They moved 25 to 35 voters in 100 s on a cluster without clients, as another tester found, and split shards under a constant load.

**Fix.** Background queries are no load. Every shard is in both sums. Loads pass a median with hysteresis, a settled shard needs a larger imbalance, and the root shard keeps its leader. [The decision](../decisions/balancing-at-rest.md) has the rest.

**Cost.** A load that rises without a split is seen after 6 s instead of 1 to 2 s. With the default split load, shards under 1,500 accesses a second are levelled only by their number.

**Tests.** `TestEvenNoisyLoadComesToRestAtEveryRate`, `TestHotShardsSeparateAndNothingMovesWhenTheirLoadEnds`, `TestBackgroundScansCauseNoCycle`, `TestChangesOfTheControllerMoveLittle`,
`TestPausesOfASkewedLoadMoveNothing`, `TestSuccessiveBucketsLeaveNoMoveForTheEndOfTheLoad`, `TestOnlyQueriesOfClientsCountAsTheLoadOfAShard`.
