# A gateway's crash, a zone and two disks lost an acknowledged object

**Found by** a review (a model), and shown on real processes by a tester (a model) in 3 of 3 runs.

**Symptom.** The gateway was killed at the acknowledgment of a PUT. One of the two zones with the bytes was lost, and both disks in the other. GET gave 500 for good.

**Cause.** The fifth copy was sent up to 200 ms after the acknowledgment, from the gateway's memory.

**Fix.** A write waits for its fifth copy, unless that disk fails or is late. [The decision](../decisions/fifth-copy.md) has the designs and their cost.

**Tests.** `TestObjectSurvivesItsGatewayAZoneAndTwoDisksAtItsAcknowledgment` was the expected failure. `TestWriteReturnsWithFiveCopiesAlthoughTheThirdZoneIsSlower` fails with the failpoint
`acknowledge-before-fifth-copy`. `TestStalledFifthDiskDelaysOneWrite` and `TestWritesHaveFourCopiesOnlyWhileTheThirdZoneIsDown` cover the writes with four copies, and their count.
