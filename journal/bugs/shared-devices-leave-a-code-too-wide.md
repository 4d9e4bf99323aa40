# Encoded extents stayed under-replicated once disks came to share a device

**Found by** [a review](../reviews/erasure-coding.md) (a model).

**Symptom.** After each node's two disks had moved to one device, the status stayed unhealthy with no repair pending.

**Cause.** A zone then has fewer separate disks than the code has fragments. Only a decommission made compaction rewrite such an extent.

**Fix.** An extent is also rewritten if a zone would have too few disks with every failed one replaced and every node up. Failed disks and absent nodes
still count, because a rewrite of all data is a poor answer to a disk that is about to be replaced.

**Cost.** The rewrite copies all encoded data, and the narrower code takes more space.

**Tests.** `TestExtentNeedsARewriteOnceTheDisksOfEachNodeShareADevice`; `TestColdExtentsAreMergedEncodedAndCompacted` has the rewrite.
