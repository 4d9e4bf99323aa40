# A process on a copy of a running node's disks was admitted

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Both processes ran, voted and acknowledged appends as one node. The node's address in the map changed 66 times in 30 s.

**Cause.** The controller took any process with a known disk label for the node, moved. A node with a saved map also started its stores before any admission.

**Fix.** A process is identified by its incarnation.

- Before it starts its stores, a node calls its saved address, the addresses that other members list for it, and its own address. If another process with its
  node ID answers, it exits with 78. These calls use a separate transport: the node's own one answers calls to its address itself, and peers would call back on a shared connection.
- Before the controller replaces an incarnation, it calls the registered address. It refuses the newcomer if the registered process answers, and admits it at once
  if the newcomer answers there. Otherwise it waits until the registered process has sent no heartbeat for 2.5 s. A new controller counts that from its own start.

**Cost.** A start takes two more round trips, or up to 2 s with silent peers, and 6 s at a new address. One new RPC. An older build lacks it, but is recognized by its handshake.

**Tests.** `TestCopyOfARunningNodeIsRefusedBeforeItServes`, `TestControllerRefusesACopyThatCannotReachItsOriginal`.

## An original that returns

A copy whose original is silent cannot be told from a moved node, and is admitted. That was taken to equal a rollback of the node's disks, which was wrong.
The developers (models) let the copy and four voters commit a write, and then let the original reach only the other four. Those elected a leader and served the old version, in five of five runs in memory.

**Cause.** The original learned of the copy's higher boot ID, raised its own, and voted again once four voters knew that. It still counted as restored. The controller could not refuse it, since it was out of reach.

**Fix.** A replica that has to raise its boot ID after its recovery resigns, discards its marker and recovers again. So each change between the two processes is a reboot with a rollback,
whose reports cover what the other has promised and void its later responses. A leader also forgets the unconfirmed heartbeat rounds of an earlier boot, which may still run.
The controller refuses the unregistered process when it reaches both. Replicas that this one stored meanwhile are lost, as in a rollback.

**Rejected.** Reopening the store: after a step back of the wall clock, it could draw too low a boot ID again and again. Stopping a process whose map lists another
incarnation: the map can arrive after an election.

**Cost.** Such a raise needs five reports and not four.

**Tests.** `TestOriginalThatReturnsAfterItsCopyCompletesNoSecondMajority`, `TestI3LeaderThatLearnsOfALaterBootOfItsStoreRecoversAgain`, `TestI3RoundIsNotConfirmedByAnEarlierBoot`.
