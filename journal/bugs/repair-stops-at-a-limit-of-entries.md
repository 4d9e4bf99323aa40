# The repair of an extent stopped for good once its row had many entries

**Found by** a tester (a model), with two scripts. A reading of both planners then found the other cases.

**Symptom.** After disk replacements while two nodes of a zone were down, or a rolling restart during the loss of a zone, encoded data stayed
under-replicated with every node up and no repair pending. Later single disk failures lost objects.

**Cause.** The planner added no fragment to a row with twice as many entries as indexes, to bound the row while destinations fail. It unlisted
entries only with a full placement. So a row needed an addition to shrink, and had to shrink to get an addition.

| Further case | Effect |
|---|---|
| The replica planner added nothing beside eight destinations that refuse writes | Eight disks without inodes stopped the extent's repair, whatever other disks had room. |
| A row whose entries were all reachable got no emergency fragment | A row that was restored from few files stayed below K + 2 while a zone was down. |
| Fragments on one device counted once, even for the question whether they can be decoded | With shared devices and a zone down, a readable extent counted as having no copy, and was not repaired. |
| A row returned to its replicas only if the missing disks had failed | Nodes that stayed down past the grace period left neither layout repaired. |

**Fix.** No count of entries prevents an addition. At the former limits, a row unlists its latest refusing destination and tries the next, provided
that it has an intact copy. The entry of a failed or decommissioned disk goes once a reachable disk has its index. The planner keeps no state,
so a row that release 0.4 left stuck needs only a leader of this release. [The decision](../decisions/repair-progress.md) has the options.

**Cost.** While a zone lacks disks, a row keeps its surplus fragments, at most one for each index and disk.

**Tests.** `TestPlannerReachesFullRedundancyAfterRandomFaults`, `TestRepairPassesAnyNumberOfDisksThatRefuseWrites`,
`TestRowWithManyEntriesOfFailedDisksIsRepaired`, `TestRowReturnsToItsReplicasOnceTooManyFragmentsAreLost`.
