# A gateway repeated a refused PUT into the same fenced extent

**Found by** an independent tester (a model), on real processes, in about one run of four.

**Symptom.** About 20 s after a rebuild behind a partition had healed, a gateway's PUTs got 503 "extent is fenced" for 5 s or more. No write was lost.

**Cause**, inferred from the log and the code. The gateway's open extent had no row in the winning history, so the orphan check fenced it in the shards.
Its disks still accepted appends, and the writer learned of fences only from disks. Every retry used that extent until it was 30 s old.

**Fix.** A commit of an object or a part that gets `ErrExtentFenced` rotates the writer's extents, so the next attempt uses a standby.

**Cost.** Each refusal closes up to four open extents early. A streamed payload cannot be written again, so one that is already in the fenced extent still gets 503.

**Test.** `TestWriterLeavesAnExtentThatTheShardsHaveFenced` fences the open extent in the shards only. Without the fix, it gets the same error.
The tester's script passed 2 of 2 runs with the fix, which proves little for so rare a failure.

**The same kind.** A developer (a model) found that compaction repeated its copy into a fenced destination too. A refused move now rotates the writer's extents.
`TestEvacuationLeavesADestinationThatTheShardsHaveFenced` failed before. It was not shown on real processes.

**Remainder.** `TestKnownIssueStreamedPayloadInAFencedExtentIsRefused`. The gateway could read the payload back and write it elsewhere, but compaction may delete
a fenced extent meanwhile, and the copy can outlast the commit's deadline. That was not built: the 503 changes nothing, and the client's retry succeeds.
