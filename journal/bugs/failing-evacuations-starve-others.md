# Extents with lost data kept a full cluster from freeing space

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** With six extents whose live objects were lost, a half-dead extent was not compacted in a full cluster.

**Cause.** Evacuations that need the reserves run in turn, fewest live bytes first, for 60 s of a pass. A failed one counts against the space for 30 s more,
because it may have left copies. The damaged extents came first and failed in every pass.

**Fix.** Extents without an intact replica go last.

**Rejected.** Releasing the space at the failure would admit the next evacuation before the map shows the partial copies.

**Cost.** None.

**Test.** `TestFailingEvacuationsDoNotStarveOthersInAFullCluster`.
