# A node that decommissioned itself reported an outage

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Against the admin port of the node that it removed, the command failed with "router is closed" or EOF, although the node was removed.

**Cause.** The controller refused the node's next heartbeat before it replied to the removal, and the node closed at once.

**Fix.** A refused node finishes its running admin requests, for at most 8 s, before it closes. Taking a closed connection for success was rejected: it proves nothing.

**Cost.** A refused node with a long admin request, such as a scrub, exits 8 s later.

**Test.** `TestNodeDecommissionsItselfAndTheDirectoryReopens`.
