# Deletions filled an encoded cluster, and writes did not resume

**Found by** a tester (a model), with two scripts.

**Symptom.** A third of the objects of a full cluster with the code 8+7 was deleted. The free space fell from 1,440 MiB to between 526 and 854 MiB, and PUT kept getting 507.
With one node down, the same deletions took a cluster that was 73% full to 507 within about 100 s.

**Cause.** An encoded extent qualified for compaction at 20% dead, and its live bytes got five copies. Above 38% live, that takes more than the fragments free, until the copies are encoded.
The budget assumed that every evacuation frees space. Evacuations could also use more of the reserve than encodings, so they ended with no room for the encoding that would have freed it.
With a node down, or with `--encode-after 0`, no encoding followed at all.

**Fix.** [One account of space](../decisions/one-account-of-space.md). Such an evacuation starts only while an encoding can follow, counts until it has, and leaves room for it.
The same kind was in a rewrite for a decommission, in the moves of a decommission and of rebalancing, and in evacuations whose deletion waits for a silent node.

**Cost.** While nothing can be encoded, an 8+7 extent keeps its garbage until about 62% is dead. A decommission waits if its destinations would have less than 1.5 times their reserve.

**Tests.** These fail on the former code: `TestDeletionsFreeSpaceInAFullEncodedCluster` (in one of its two modes, in one run), `TestWithoutEncodingOnlyEvacuationsThatFreeSpaceStart`,
`TestRewriteForADecommissionStaysOutOfTheReserves`, `TestBackgroundWritesLeaveTheHeadroomOfClients`, `TestOnlyAnExpandedExtentIsEncodedInTheSecondHalfOfTheReserve`, and the simulation's
`TestDeletionsRefuseNoWriteInANearlyFullCluster`. `TestOnlyRepairTakesTheLastSpaceOfADisk` covers the moves.
`TestDeletionsFreeAFullClusterDespiteFaults` passed on the former code with two seeds, because the simulation's encodings take no time.
