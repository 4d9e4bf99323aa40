# A delayed attempt of a write applies again in a rebuilt shard (open)

**Found by** a developer (a model), with in-process nodes, as an occasional failure of another test.

**Symptom.** A minority with the shard's leader was rebuilt behind a partition. A node of the majority sent a PUT to that leader, repeated it at the majority's leader, and acknowledged it.
The minority then acknowledged a newer version. The partition healed, and the older version replaced the newer one, in 8 of 8 runs. With 30 s between the PUT and the healing, it did not in 4 runs.

**Cause**, from reading the code. The first attempt arrives after the partition heals. Sessions make a write apply once, but only the majority's history has recorded this one.

**Fix.** None was tried yet. A rebuild that accepts a loss could expire all sessions, with a floor that the other history cannot reach. That changes the state machine of the metadata.

**Test.** `TestKnownIssueDelayedWriteAppliesAgainAfterARebuild`.
