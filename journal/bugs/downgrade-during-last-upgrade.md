# A node that was downgraded as the last one upgraded could receive new commands

**Found by** the developers (models), as a recorded limit of [downgrade-refusal](../decisions/downgrade-refusal.md). The race was not reproduced with processes.

**Symptom.** Such a replica would ignore the new fields of a command, and differ from the others.

**Cause.** One map both enabled the new commands and told nodes to mark their disks and stop calling older peers. A gateway could have it before a leader or a follower did.
The transport also recognized only protocol version 1, since versions 2 and 3 share their framing.

**Fix.** An upgrade has two steps. When all builds are new (`HasBuildVersion`), the controller refuses older ones, and nodes mark their disks and stop calling older peers. Commands wait
(`HasProtocolVersion`) until every node has reported its mark. Disks that are rolled back later do not lower the version. The hello names the protocol version in
bits that version 2 ignores; a retired peer keeps its connection for its own calls, so it receives the controller's refusal.

**Cost.** New commands start about a second later, and not while a node that was down at the last restart stays down. One field each in the map and the registration.

**Tests.** `TestProtocolVersionIsUsedOnlyAfterEveryNodeHasMarkedItsDisks`, `TestRetiredVersion2PeerCanCallButIsNotCalled`, `TestSavedMapChangesItsFormatWhenTheUpgradeCompletes`.
