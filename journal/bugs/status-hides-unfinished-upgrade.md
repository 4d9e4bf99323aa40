# The status did not show an unfinished upgrade

**Found by** an independent tester (a model), from reading the code.

**Symptom.** On real processes, a gateway of `b42705b` was killed and the nine storage nodes were upgraded. The status was healthy and listed the gateway as down.
Nothing showed that the cluster still ran without the protections of protocol version 3, or that a running node had been left out.

**Fix.** `tyto status --json` has each node's `protocol_version`, and the procedure says to check it. The documented `tyto decommission` removed the gateway,
and 5 s later `b42705b` refused the marked disks. A mixed cluster is not listed as a problem, because each step of an upgrade waits for a healthy status. No cost.

**Test.** `TestStatusHasTheProtocolVersionOfAStoppedGateway`.
