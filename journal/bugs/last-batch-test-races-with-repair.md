# A test of repair freed the disks during a copy

**Found by** a developer (a model), when `TestUnacknowledgedEndIsCutOffIfItIsLostBeforeItHasBeenCopied` failed once.

**Symptom.** In 16 of 4,602 runs on a busy machine, the extent kept an end that the test had destroyed.

**Cause.** The test's wait can end at the virtual instant at which repair starts a copy. The test then freed the full disks, so that copy succeeded and saved the end. The product was right.

**Fix.** The setup waits until all goroutines are blocked. No assertion or duration changed. None of 4,011 runs failed afterwards.
