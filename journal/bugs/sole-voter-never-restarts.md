# A shard with one voter elects no leader after that voter restarts (open)

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs. `b42705b` has the bug too.

**Symptom.** `tyto recover --accept-data-loss` left the shards with one voter, which restarted before others were added. Every key gave 503 with all nine nodes running.
The command then refused another rebuild: `the shard has changed since the survey`. That refusal was not traced, and no remedy is known. The replica keeps its data.

**Cause**, from reading. A restarted replica computes its floor only when another voter answers its poll, and this one has nobody to poll.

**Not fixed.** Computing the floor without an answer is a few lines. But a sole voter whose disk was rolled back to before it added others would then serve beside them,
and no peer could confirm its marker. That needs the nodes of the cluster map as witnesses, and there was no time to build and test it.

**Test.** `TestKnownIssueSoleVoterElectsNoLeaderAfterItsRestart`.
