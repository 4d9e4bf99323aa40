# /livez did not answer while a disk was stalled at the start

**Found by** an independent tester (a model), with processes and a FUSE disk.

**Symptom.** The admin port answered only after the stall timeout of 30 s. The liveness probe of `deploy/kubernetes.yaml` had its third failure at 26 s, so the node could be killed at every start.

**Cause.** The admin server started after `node.Start`, which opens the disks.

**Fix.** It starts first. Until `node.Start` returns, it serves `/livez` and `/metrics`, and answers anything else with 503.
A `startupProbe` was rejected, because it would help only Kubernetes.

**Cost.** An admin request in that interval gets 503 instead of waiting.

**Tests.** `TestProbesAnswerWhileADiskIsStalledAtTheStart`. With the stalled FUSE disk, the first probe passed in 2 of 2 starts. Kubernetes itself was not run.
