# One plan for a forced recovery, with ranges from the replicas

## Problem

`tyto recover --accept-data-loss` decided each shard alone, and took the ranges from the newest descriptor that it could find, usually the directory's.
[Exclusion](forced-recovery-by-exclusion.md) keeps the absent stores from returning. It does not say which shard gets which keys when the members have missed splits and merges.
The old rule lost keys that a member held, and left states that needed their own procedures:

| The members | Old result | New result |
|---|---|---|
| Missed a merge that the directory lists, and hold both shards | The left shard took the range empty, and the right replica was deleted | Both are rebuilt with their keys |
| Missed a split that the directory lists, and hold only the parent | The parent was truncated, and the new shard waited for its voters forever | The parent keeps the keys as they were before the split |
| Have a merge in the origin's log, not yet applied | The origin applied it, and was then truncated at the stale right shard | The merge counts |
| Hold a shard and a later descendant, but not the shard after that | The truncation deleted keys that no shard then had | Refused without `--discard-lost-ranges` |
| Include a store with the tombstone of a shard that is rebuilt | It was chosen as a voter, and refused the shard | Its fence lowers the tombstone |
| Hold two histories of different ranges | Refused if the ranges differed, even with only one history running | Refused only if both run |

Each row is a test in `rebuild_plan_test.go` or `rebuild_diverged_test.go`.

## Decision

**Ranges come from replicas only.** The directory names the voters, and bounds the generation that a rebuilt shard must exceed. A rebuild can now only truncate a range,
and only at a shard that has a replica. The code that extended a range, and the two checks that guarded the directory's ranges, are gone.

**The plan uses each origin's whole log.** There were three ways to get that:

| Option | Result |
|---|---|
| A first phase that fences and applies every log | A replica would hold uncommitted entries as applied without being a rebuild's tentative result, a new state for every comparison of histories. The dry run could not show the plan |
| Rebuild without correcting ranges, then correct them | Overlapping shards would elect leaders in between, and their raised generations would hide the merges |
| **The survey projects the log** | The store reports the descriptors that its unapplied splits, merges and membership changes would give. It changes nothing, so the dry run and the refusals use the same plan. The projection is checked again after the fences |

**A rebuild from a minority requires an answer from every member.** The first design checked that no absent voter is a member of the current incarnation. That is too weak:
an incarnation does not list the stores that were created in it, so after one forced recovery those would pass as excluded. The caller now names the incarnation that it has just started,
and since only stores of that incarnation answer a survey, a complete survey proves the adoption. It also keeps a member's outage from looking like a range without a replica.

**A discarded range gets a new shard with a random ID.** Extending the left neighbor would have needed no new message, but cannot cross the boundary between the extent table and the objects,
and would fence a healthy shard. Reusing the listed ID would meet tombstones and fences of it, and a range that no directory lists has none.

**The root shard is never discarded.** Object keys start with a bucket ID that only the root shard maps to a name. An empty root shard would make every object unreadable.

**An excluded store with a shard that no longer exists counts as diverged**, if a rebuild gave its keys to another shard (`ListDiscardedShards`). Term gaps compare only the logs of one shard, so they miss that case.
The rule can also flag a shard that was merged without loss while the store was absent. That costs an operator's step, where the opposite error would delete acknowledged writes. It is not applied to other closed stores, for which it would misfire after every rebuild.

## Wrong guesses

- **A blocked merge.** A diverged node can have a merge of the serving history in one log, and its own version of the absorbed shard. The projection counted the merge, and the rebuild could not apply it.
  A forced rebuild now stops before such an entry, unless another survivor has applied more. The next round then finds the other shard.
- **The divergence flag is no evidence of another history.** Without a leader, a replica of the serving history also reports a divergence for a moment. A rebuild left it out of the new voters in 2 of 5 runs. The choice now compares the states.
- **Learners.** Without a majority, a learner can be ahead of every reachable voter, and would count as diverged after the rebuild. It is now a candidate for the origin.

## What stays

The design proposed to delete the comparison of independent rebuilds, and to stop both sides of an existing fork. The disks of 0.3 can hold such a fork, usually with a healthy winner and
stopped nodes of the loser. Stopping both would make that cluster unavailable when one old node starts, and detecting the conflict needs the same comparison. So the replicas still stop the loser (`rebuild_supersession.go`).
The operator's side is gone: reactivation, the report of overlaps, their truncation, and the two procedures. One forced recovery replaces them.

**Not done:** if a stale parent is truncated at a descendant and the shard after that has no replica, the parent's old rows of that last range are deleted with the flag, although they could seed the new shard. That needs a split outside the log.
