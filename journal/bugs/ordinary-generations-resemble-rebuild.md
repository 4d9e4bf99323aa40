# 512 ordinary generations resemble a rebuild

**Found by** an independent tester (a model), from reading the code. It has no harmful effect, so nothing was changed.

`IsRebuiltSince` is also true after 512 generations of splits, merges and voter moves.

| Reader of the generation | Effect |
|---|---|
| `checkDirectoryForRebuild` | It stops only a replica that the directory no longer lists as a member. That replica logs "rebuilt or merged", is deleted as usual and can be added again. A voter catches up. |
| The controller | It compares the root shard with a map at least as new as the stored one, so a node's absence does not matter. The root shard neither splits nor merges, and the controller plans and records its voter moves. |
| The agent | It forgets its cached buckets once. |
| `HashRebuilds` | It changes once in 1,024 generations, which repeats the record check and the reference scans, as documented. |

**Test.** `TestReplicasReturnAfterOrdinaryChangesThatSatisfyIsRebuiltSince` covers the first row. The others are from reading.
