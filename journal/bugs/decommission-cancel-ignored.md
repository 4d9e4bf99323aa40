# A running decommission undid its cancellation

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `tyto decommission --cancel` exited with 0, and 9 s later the first command removed the node.

**Cause.** The command polled with the request that starts a drain.

**Fix.** The first reply has the node's ID. A poll with that ID never starts a drain, and reports a node that is not draining as cancelled. It also cannot
drain a new node that has taken the name. A status check in the client was rejected, since it leaves a race.

**Cost.** None. The ID is a query parameter, which `b42705b` ignores, so its nodes and commands keep the old behaviour.

**Test.** `TestCancelEndsARunningDecommission`.

**Regression.** This change overwrote the refusal to remove [a node with the only copy](decommission-drops-last-copy.md), so the command waited for good instead. No test
covered the command. A second tester (a model) found it; `TestDecommissionRefusesADownNodeWithTheOnlyCopy` now does.
That test showed that the command also waited without a reason if the extent was closed, so the refusal now covers that too.
