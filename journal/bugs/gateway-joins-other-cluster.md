# A node without a map joined another cluster through one reused address

**Found by** the developers (models), as a recorded limit of [peer-identity](../decisions/peer-identity.md).

**Symptom.** With its own seeds down and a node of another cluster with the same token at one of their addresses, a gateway joined that cluster.

**Cause.** The majority of the seeds was required only if their answers differed.

**Fix.** It is always required of a node whose disks name no cluster. A silent seed counts if the answering one has its address in its `join` list or map, so one seed of three still suffices.
The first version also counted seeds that are in no cluster, so new nodes that listed themselves never joined; an independent tester (a model) found that. Such seeds are left out.

**Limit.** A single `join` address, one beside only new nodes, or a seed of an older build, gives nothing to compare.

**Cost.** A node whose `join` list uses names that its cluster does not know needs a majority of them to answer.

**Tests.** `TestGatewayJoinsThroughASingleSeedOnlyOfItsOwnCluster`, `TestNewSeedsJoinThroughOneMember`.
