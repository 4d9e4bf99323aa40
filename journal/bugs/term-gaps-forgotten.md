# Two histories passed as one when their term gaps were dropped or overlapped

**Found** by the developers (models), as a recorded limit of [divergence](../decisions/divergence.md). It was reproduced with scripted peers and states, not with processes.

**Symptom.** A replica of a lost history followed the other history's leader, or could be replaced by its shards, with no report.

**Causes.**

- A state kept 32 gaps of its own and 32 inherited ones. One recovery of every shard and 32 merges filled the second list, which also turned off the check for a revived shard.
- Only the last committed entry was compared with the other side's gaps. If both histories had reached the same term, it lay in none.

**Fix.** A state keeps every gap. The entry that follows each gap is compared too, so histories with different gaps stay apart whatever terms they use later.

**Cost.** About 20 bytes in a shard's state for each recovery that timed out, or rebuild, in its lineage.

**Tests.** `term_gaps_test.go` and `TestHistoriesWithDifferentGapsBeforeOneTermStayApart`.

## What remained

The last option below was [built later](histories-with-equal-terms.md).

Two recoveries from the same entry can draw the same gap, out of 32,768. By reading, an append that matches
in term and index is also accepted before any state is compared. The second recovery must know no term of the first: that takes four rolled-back disks, or protocol version 2.

| option | verdict |
|---|---|
| A wider range | A rebuild must start above every term that a lost voter can have, and leaves only 2^19 terms for that. Its step is part of the stored format. |
| Derive the gap from the silent voter | That voter can have joined the first history later, and be silent again in the second. |
| Derive it from the wall clock | The range repeats within days, and a restored machine can have an old clock. |
| A random ID of the history in the log and in every append | Would work once all nodes have it, but changes the entry format and the replication path for a case beyond the fault model. |
