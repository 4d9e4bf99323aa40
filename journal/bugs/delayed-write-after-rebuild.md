# A delayed attempt of a write applied again in a rebuilt shard

**Found by** a developer (a model), with in-process nodes, as an occasional failure of another test.

**Symptom.** A minority with the shard's leader was rebuilt behind a partition. A node of the majority sent a PUT to that leader, repeated it at the majority's leader, and acknowledged it.
The minority then acknowledged a newer version. The partition healed, and the older version replaced the newer one, in 8 of 8 runs. With 30 s between the PUT and the healing, it did not in 4 runs.

**Cause.** The first attempt arrives after the partition heals. Sessions make a write apply once, but only the majority's history has recorded this one.

It needs a history that lacks an acknowledged write. A rebuild with `--confirm` alone fences a majority and keeps every committed entry, and so the sessions.
The fix covers `--assume-intact-disks` with rolled-back disks, but [not a recovery](delayed-write-after-rollback.md).

**Fix.** Each batch carries a hash of the rebuilds from which the client believes the shard to descend, and a replica with other rebuilds refuses it before the proposal.
A write with an attempt of unknown outcome moves only to a history that descends from that attempt's. So a superseded history never acknowledges a write that is still on its way to the winner.

| Rejected | Reason |
|---|---|
| Expire all sessions in a rebuild | It changes the state machine, and the other history can reach any floor by its own rebuild. |
| Compare generations | Two rebuilds with the same number have about the same one. |
| Name only the last rebuild | A merge keeps the left shard's, so an attempt from before the right shard's rebuild could pass. |

**Cost.** 9 bytes in each commit request. In a rebuilt shard, one more round trip for the first write of each route. A write that is in flight when its node changes
to an independent rebuild gets 503. The state machine and the formats are unchanged. A gateway or a leader of `b42705b` still has the bug.

**Test.** `TestDelayedWriteIsRefusedAfterARebuild`. Like the find, it uses in-process nodes.
