# `--cluster-id` was ignored if it was blank, or if the node ran an older release

**Found by** an independent tester (a model), as a gap in [the flag](admin-command-on-other-cluster.md).

**Symptom.** `tyto key create` created a key with `--cluster-id other` on a node of `b42705b`, and with `--cluster-id ' '` on an upgraded one.

**Cause.** Only the server compared the ID. An older node ignores the header, and HTTP trims a blank value to the empty one.

**Fix.** A blank value is refused. Every command with the flag calls `GET /v1/cluster` first, and `decommission` does so again when it reconnects.
An older node answers 404, and the client then compares the ID in its status.

**Cost.** One more request, or two on an older node. That node has no status without the root shard, so a command with the flag, `recover` included, then
fails with the reason. The check and the command are separate requests: an older node that takes over the address between them is not detected.

**Test.** `TestClusterIDIsCheckedOnANodeThatIgnoresTheHeader`.
