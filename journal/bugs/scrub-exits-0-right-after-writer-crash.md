# A scrub right after a writer's crash missed the loss of its open extent

**Found by** an independent tester (a model), in a review of [the fix that reports such a loss](lost-open-extent-not-reported.md).

**Symptom.** A gateway was killed, and the five replicas of its open extent were deleted. `tyto scrub` exited with 0 if it started at once, and with 1 after 5 s.

**Cause.** A scrub leaves an open extent to its live writer, and a crashed writer counts as alive until it misses heartbeats.

**Fix.** For two minutes after a scrub's check, each scan of the extent table asks the writers of open extents for their incarnation. Without the expected answer
the extent counts as unconfirmed, so the scrub waits for its seal and reference scan. A check by the scrubbing node was rejected: the leader may learn of the crash later than that node.

**Cost.** One call for each writer and scan in that time, which delays the scan by up to 1 s if it gets no answer. A scrub can exit with 1 while a leader cannot reach a live writer.

**Test.** `TestScrubWaitsForACrashedWriterThatIsNotYetDown`.
