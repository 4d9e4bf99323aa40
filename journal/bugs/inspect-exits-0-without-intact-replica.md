# `tyto inspect` exited with 0 for an object without an intact replica

**Found by** an independent tester (a model).

**Symptom.** The table showed five corrupt or missing replicas, and the exit status was 0.

**Cause.** The command only printed the results.

**Fix.** It exits with 1, after the same output, if an extent of the object has no replica that is reachable and intact. Replicas that are damaged in
different blocks count as not intact, although a GET can still combine them.

**Cost.** None.

**Test.** `TestInspectFailsIfAnExtentHasNoIntactReplica`.
