# A cancelled scrub repaired a replica without counting it

**Found by** a model, as a lead. A unit test reproduced it.

**Symptom.** After a cancelled `tyto scrub`, a damaged replica was intact again, and the counter of damaged replicas was unchanged.

**Cause.** The cancellation ended the call to the disk, which completed its repair. The response with the damage was lost.

**Fix.** A requested scrub finishes its current replica before it ends. The background scrub is cancelled only by a shutdown, and is unchanged.

**Failed attempts.** None. Removing the early return in `scrubReplica` would not bring back the response.

**Cost.** The next requested scrub waits for that replica.

**Test.** `TestCancelledScrubCountsTheReplicaThatItRepairs`.
