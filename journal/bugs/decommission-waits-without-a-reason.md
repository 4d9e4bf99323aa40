# A decommission waited without a reason

**Found by** an independent tester (a model).

**Symptom.** Two nodes of a zone were lost, and one was added. `tyto decommission` of one lost node printed its voters once, and had not ended after 150 s.

**Cause.** The other lost node's voters had moved to the new node, so no target was left. The check for three remaining nodes counts those that are down.

**Fix.** Each poll reports whether a shard has no running target, and the command then asks for a node. It keeps waiting, because a node that is down can return.
Refusing was not chosen for the same reason, and a node can also fail after the start.

A first version reported fewer than three running nodes in the zone. That was wrong when the draining node's voters got the new node first, and the decommission ended.

**Cost.** One field in the response.

**Test.** `TestDecommissionReportsThatItsZoneLacksARunningNode`. The tester's script expects the command to exit, so it still fails; its last line is now the reason.
