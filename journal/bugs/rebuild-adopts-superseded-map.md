# A further rebuild adopted the access keys of a superseded one

**Found by** an independent tester (a model), with processes.

**Symptom.** After two independent rebuilds, one voter of the winner was kept with `tyto recover --accept-data-loss`, as the status suggests.
The objects were the winner's, but a key that it had revoked gave 200, and a key that it had created gave 403, in 3 of 3 runs.

**Cause.** After a rebuild of the root shard, the controller continued from the highest map version of any node, because the shard may have lost later versions.
Two rebuilds raise the version by the same step, so the superseded map can have the higher one. The nonces show descent for only 16 versions.

**Fix.** The map lists a random ID for each rebuild of the root shard. If the newest map lacks the last ID of the stored one, the controller
continues from the stored map, and raises its version above the other. The same check covers a superseded map that arrives while the controller reads the row.

Rejecting every map that is not known to descend from the stored one was ruled out: a survivor that is 16 versions behind would revert revocations that running nodes have seen.

**Cost.** The map has a new field, with 8 bytes for each rebuild. Changes of nodes and keys that only the superseded rebuild had are lost, as they are when the winner's absent voters start.

**Limits**, from reading the code. A rebuild before the upgrade from `b42705b` is complete has no ID, so two such histories pass as one, as in the journal.
If the stored map has no rebuild that the newest map lacks, the newest map still wins, [with the keys that both have](rebuild-of-majority-reverts-revocation.md). If it has one, later versions of its own history on other nodes are ignored too.

**Test.** `TestFurtherRebuildKeepsTheAccessKeysOfTheWinningRebuild`. The tester's script passes with the fix (1 run).
