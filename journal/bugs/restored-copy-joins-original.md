# A restored copy of a cluster merged with its original

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Nine copies were started on new addresses with their own `join` list. They joined the original, whose acknowledged objects then had their bytes only on the copy's disks.

**Cause.** A node with a saved map dials that map's addresses, and the copy has the same token and IDs.

**Fix.** The check at start of [copied-node-admitted](copied-node-admitted.md) stops every copy whose original runs. For one whose original is down, a second rule applies: a node at a
new address exits with 78 if voters of the root shard answer at their old addresses, and none of them is one of its seeds or has one in its `join` list or map.

**Cost.** A node that moves and also gets an entirely new `join` list must list a running member. A change of all addresses at once still works, since silence blocks nothing.

**Test.** `TestRestoredClusterDoesNotJoinItsOriginal`.

## A copy that started in isolation

An audit by the developers (models) copied eight of nine nodes, started them on an isolated network, and then connected it. The copy's map still listed the ninth
node, so the copy stored replicas on that original's disks. By the code, it could delete and fence there too.

**Fix.** If a caller's address differs from the map's, a node probes both addresses before it accepts the connection. It refuses if the registered process answers and the caller
does not know all of its seeds.

**Cost.** Up to 300 ms for each connection of a node that has moved, until the map has its new address.

**Limit.** Copies whose originals are silent are a move of those nodes, and copies that know all the original's seeds are not told from a single duplicate. Another token separates both.

**Test.** `TestPartialCopyThatLeavesItsIsolationCannotUseAnOriginalNode`.

## A copy that connected while its original was silent

An independent tester (a model) connected a copy of two zones, and restarted the original's nodes one at a time. The copy still wrote to the original's third zone 75 s later.

**Cause.** The check ran only in the handshake, and passes while the caller's original is silent.

**Fix.** The transport repeats the check every second for each connection on which it serves calls. Checking only at a new incarnation would miss the end of a pause or a partition.

**Cost.** One search of the node list for each connection and second. Probes are sent only for a peer whose address differs from the map's.

**Limit.** The copy is still admitted while its original is silent.

**Failed attempts.** A first version checked only accepted connections. In a simulation with eight copies and a restart of zone a, the copy then wrote to c3 in 1 of 12 runs, and in 0 of about 16
with dialed shared connections included. That simulation is not a test: in 2 of those runs a3 stayed down, and 1 of 3 runs without the fix stayed unhealthy too.
The copy had probably registered as a move of a3; this was not confirmed.

**Tests.** `TestCopyIsDisconnectedWhenItsOriginalReturns`, `TestCallerCheckClosesADialedSharedConnection`.

## A copy that replaces its stopped original

The developers (models) then showed such a registration in memory. Eight nodes were copied and started in isolation. All copies but that of a3 were stopped, the original a3 too,
and the networks were connected. In some runs the original cluster's map then listed a3 at the copy's address, and the original was refused at its next start:
"in use by the running node at copy-a3". The cluster thus uses the copy's disks for a3. The effect of what the copy wrote in isolation was not examined.

**Cause** (by reading). `CheckCaller` and `probeRegistered` refuse a copy only if the registered process answers. The comparison of seeds that needs no original
is in `CheckDuplicate`, which runs only at the start, when the isolated copy reached no original.

A node that joined the copy was not checked at all, since the original's map lacks its ID.

**Fix.** A node asks every caller that its map does not list at that address for its seeds, whether or not an original answers. A seed is known if it is in the
receiver's `join` list or map, or leads to one of their processes. A caller that has just moved needs one known seed. A caller whose own map already lists its address
was registered by some controller, and needs all: a copy of one zone may keep the other zones' seeds. A caller that does not answer is refused.

**Rejected.** Comparing the histories of the two maps. They cover 16 versions, and a node that moves after a rollback of the root shard has a foreign history too.

**Cost.** One probe for each new or moved node that calls before the map lists it. If such a node has a seed that the receiver does not know, it is refused until that map arrives.

**Limit.** A copy whose `join` list names only nodes of the original presents exactly what a node presents that was restored onto a new machine, which must be admitted.
It counts as a move with a rollback (`TestLimitCopyWithTheOriginalJoinListCountsAsAMove`). A caller of an older release cannot be asked, and is admitted.
One node of the original in the list [is enough](copy-with-mixed-seeds-replaces-original.md).

**Tests.** `TestCopyThatLeavesItsIsolationDoesNotReplaceAStoppedOriginal` and `TestNodeThatJoinedAnIsolatedCopyCannotCallTheOriginal` failed in 3 of 3 runs without the fix.
`TestAllAddressesChangeWithJoinListsThatShareOneNode` and `TestSeedIsKnownByItsProcessUnderAnotherAddress` cover real moves.
