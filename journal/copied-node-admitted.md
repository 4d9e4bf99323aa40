# A process on a copy of a running node's disks was admitted

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Both processes ran, voted and acknowledged appends as one node. The node's address in the map changed 66 times in 30 s.

**Cause.** The controller took any process with a known disk label for the node, moved. A node with a saved map also started its stores before any admission.

**Fix.** A process is identified by its incarnation.

- Before it starts its stores, a node calls its saved address, the addresses that other members list for it, and its own address. If another process with its
  node ID answers, it exits with 78. These calls use a separate transport: the node's own one answers calls to its address itself, and peers would call back on a shared connection.
- Before the controller replaces an incarnation, it calls the registered address. It refuses the newcomer if the registered process answers, and admits it at once
  if the newcomer answers there. Otherwise it waits until the registered process has sent no heartbeat for 2.5 s. A new controller counts that from its own start.

**Limit.** A copy whose original is silent cannot be told from a moved node. It is admitted, which equals a rollback of that node's disks, and the original is refused at its next heartbeat.

**Cost.** A start takes two more round trips, or up to 2 s with silent peers, and 6 s at a new address. One new RPC. An older build lacks it, but is recognized by its handshake.

**Tests.** `TestCopyOfARunningNodeIsRefusedBeforeItServes`, `TestControllerRefusesACopyThatCannotReachItsOriginal`.
