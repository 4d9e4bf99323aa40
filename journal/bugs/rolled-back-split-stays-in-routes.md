# A split that a rollback had lost stayed in the routes

**Found by** an independent tester (a model), in a review of [the fix for the map](rolled-back-split-stays-in-map.md).

**Symptom.** All journal disks were restored to before a split and 20 other changes of the map. The moved keys gave 503, the status was healthy, and `tyto recover` found nothing.

**Cause.** A map has the nonces of 16 versions, so the saved maps could not show that they descended from the restored one. The controller superseded them with
the restored directory, which left `recover` no entry to find. The routers had loaded the saved maps, and kept the lost routes for their higher generations.

**Fix.** If the controller's map is too far ahead for the nonces to decide, it copies that map's splits and merges to the restored directory. The status then names the shard,
and `recover --accept-data-loss` rebuilds it. A router also resets its routes when a new map does not include its previous one, which covers the other ways to supersede a map.

**Rejected.** Resetting only the routes. The keys would be served without the lost writes and without an operator, although the saved maps show the loss.

**Cost.** A router that skips 16 map versions resets its routes without need, and repeats its running calls. No format or message changes.

**Tests.** `TestRecoverFindsARolledBackSplitAfterManyMapVersions`, `TestOnlyAMapOfAnotherHistoryResetsTheRoutes`. The tester's script passes (one run).
`rollBackRangeChange` again checks that a key below the split is readable before `recover`; the earlier fix had dropped that check.
