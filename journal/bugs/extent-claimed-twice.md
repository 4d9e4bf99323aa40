# Compaction and encoding could both claim one extent

**Found by** a reviewer (a model), from the code. It was not seen in a run.

**Cause.** The pass and the encoding queue each checked the set of claimed extents, made calls, and then added their claim. The first to end removed the other's, whose wait for downloads a loss of leadership then did not cancel.

**Fix.** The claim is one atomic step, and the second claimant skips the extent.

**Cost.** None.

**Test.** `TestExtentThatIsBeingEncodedIsNotClaimedAgain`.
