# Seeds that had all lost their disks never rejoined

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With all seeds in the lost zone, its empty nodes waited to form a new cluster, and every shard kept six voters.

**Cause.** A node without a map asked only its seeds, and members asked the seeds only while they had no controller.

**Fix.** Every second, the controller calls each of its seeds that is in no cluster. A seed with the same `join` list then also asks the controller to join. Other members do not invite, so a stray
process of a deleted cluster cannot keep a new one from forming.

**Limit.** A node without a map still cannot join while no process runs at any `join` address.

**Cost.** One idle connection from the controller to each seed.

**Test.** `TestSeedsThatAllLostTheirDisksRejoin`.
