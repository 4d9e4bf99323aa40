# Repair retried a destination that refused writes, and chose no other

**Found by** an independent tester of the data path (a model).

**Symptom.** With one disk out of inodes, 8 of 108 objects stayed at four copies after another disk had failed.

**Cause.** A listed destination was restored for as long as the map had it as active, which depends only on its free bytes.

**Fix.** When an extent's fourth or later consecutive attempt fails at the destination, the leader plans as if that disk were full for a minute. Errors of the sources
do not count. A row gets no further disk while eight of its destinations are failing.

**Cost.** Those attempts take about 7 s. Acting on the first would copy whole replicas for a node that has just returned and is not connected yet.

**Tests.** `TestRepairReplacesADestinationThatKeepsFailing`; `TestFailingDestinationsDoNotGrowARowWithoutBound` guards the bound.
