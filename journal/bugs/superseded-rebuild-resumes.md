# A superseded rebuild served again while the winner was down

**Found by** a developer (a model), while testing the procedure for [different winners](shards-keep-different-rebuilds.md).

**Symptom.** Two rebuilds had met, and the winner had acknowledged writes through a node of the superseded group. Then the winner's three voters stopped.
The superseded group returned its own, older objects, and acknowledged a PUT that gave 404 once the winner was back.
The manual said that the superseded replicas stay stopped once the winner has had a leader.

**Cause.** A superseded replica is passive only for 5 s after the last evidence: a poll of a winning voter, or a directory entry that is a rebuild's step ahead.
The winner raises the generation of the root shard [by only one](split-of-superseded-rebuild-serves.md), so its entry is no such evidence.
The superseded root shard elects a leader. Its controller takes the winner's map for a lost history and continues from its own, which removes the evidence for the other shards too.

**Fix.** A leader that sees the state of a replica which it supersedes, and which descends from a rebuild that its own history lacks, sends `KIND_SUPERSEDED`.
The replica stores the hash of its rebuilds in its log records, and is passive for as long as its state has that hash. So a further rebuild or a snapshot ends that without a write.
`tyto recover --confirm --accept-data-loss` first clears the hash of each replica that has heard no replica of the winner for 5 s, and waits 15 s.
The shards then serve as they did before this fix, so the procedures that keep the superseded group need only that command. The status names the stopped nodes.

Rejected from reading the code:

- A rebuild's step for the root shard makes the controller continue from the newest map, even from a superseded one.
- Stopping a rebuilt root replica for any higher generation that omits it would also stop the winner, if it receives the superseded map first.
- A further rebuild in place of the reactivation is refused if the winner's map has other key ranges, so a group could never serve after the loss of the winner.

**Limits.** A replica that has met only voters without a leader stores nothing. It serves again 5 s after they stop, as it did before the groups met:
that is the documented way to keep it, and a stop cannot be told from a failure. A crash before the record is synced, or a rollback of the journal disk, loses the hash until the next contact.
A node of `b42705b` neither sends nor obeys the message.

**Cost.** The superseded group gives 503 after the loss of the winner until an operator acts. One field in log records, one message kind and one RPC method, all of which `b42705b` ignores or refuses.
Once a shard has been rebuilt, `--accept-data-loss` takes up to 2 s longer if a node is silent, and the status surveys the stores twice, concurrently, while a shard has no leader.

**Test.** `TestSupersededRebuildStaysStoppedWhileTheWinnerIsDown`. With processes, the superseded group gave 503 for 30 of 30 GETs and for the PUT, and the winner's objects once that was back.
