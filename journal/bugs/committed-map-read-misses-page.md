# A read of the committed map missed a page

**Found by** an independent tester (a model), twice in the logs of real processes.

**Symptom.** After it had deleted an extent's row, compaction logged `page … of version 117 of the cluster map is missing`.
It counted a failure and left the replicas to the orphan check. No data was lost.

**Cause.** `ReadCommittedMap` reads the manifest and then the pages that its view lacks. A change of the map in between deletes the pages that it has replaced.

**Fix.** After a failed load it reads the manifest again, and fails only if that row is unchanged. Any later map also includes every change that preceded the call.
The controller's own load is unchanged: only a deposed controller can meet this race, and its change must fail anyway. The cost is one read after a failure.

**Test.** `TestCommittedMapIsReadWhileAChangeDeletesItsPages`. The race was not repeated on real processes.
