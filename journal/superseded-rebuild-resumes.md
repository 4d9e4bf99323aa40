# A superseded rebuild served again while the winner was down

**Found by** a developer (a model), while testing the procedure for [different winners](shards-keep-different-rebuilds.md). **Open.**

**Symptom.** Two rebuilds had met, and the winner had acknowledged writes through a node of the superseded group. Then the winner's three voters stopped.
The superseded group returned its own, older objects, and acknowledged a PUT that gave 404 once the winner was back.
The manual said that the superseded replicas stay stopped once the winner has had a leader.

**Cause.** A superseded replica is passive only for 5 s after the last evidence: a poll of a winning voter, or a directory entry that is a rebuild's step ahead.
The winner raises the generation of the root shard [by only one](split-of-superseded-rebuild-serves.md), so its entry is no such evidence.
The superseded root shard elects a leader. Its controller takes the winner's map for a lost history and continues from its own, which removes the evidence for the other shards too.

**Not fixed.** No fix was attempted, since no time was left to test one. From reading the code:

- A rebuild's step for the root shard makes the controller continue from the newest map, even from a superseded one.
- Stopping a rebuilt root replica for any higher generation that omits it would also stop the winner, if it receives the superseded map first.
- A likely fix stores in the replica that a winner with a leader has superseded it, until `tyto recover` runs. That changes the format, and the procedure that keeps the superseded rebuild.

**Test.** `TestKnownIssueSupersededRebuildResumesWhileTheWinnerIsDown`.
