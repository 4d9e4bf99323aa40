# A gateway that restarted promptly at a new address exited with 78

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The controller refused the name as being in use, although the former process had exited.

**Cause.** A heartbeat within the last 2.5 s counted as proof of a running process, and the refusal was permanent.

**Fix.** Only an answer of the registered process causes the refusal; see [copied-node-admitted](copied-node-admitted.md). Without one, the newcomer waits.

**Cost.** Such a restart takes up to 2.5 s longer.

**Test.** `TestGatewayTakesOverItsNameOnlyFromAStoppedProcess`, which replaces the duplicate-name case of `TestRegistrationRefusals`.
