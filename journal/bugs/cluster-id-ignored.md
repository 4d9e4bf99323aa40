# `--cluster-id` was ignored if it was blank, or if the node ran an older release

**Found by** an independent tester (a model), as a gap in [the flag](admin-command-on-other-cluster.md).

**Symptom.** `tyto key create` created a key with `--cluster-id other` on a node of `b42705b`, and with `--cluster-id ' '` on an upgraded one.

**Cause.** Only the server compared the ID. An older node ignores the header, and HTTP trims a blank value to the empty one.

**Fix.** A blank value is refused. Every command with the flag calls `GET /v1/cluster` first, and `decommission` does so again when it reconnects.
An older node answers 404, and the client then compares the ID in its status.

**Cost.** One more request, or two on an older node. That node has no status without the root shard, so a command with the flag, `recover` included, then
fails with the reason.

**Test.** `TestClusterIDIsCheckedOnANodeThatIgnoresTheHeader`.

## An older node that takes over the address after the check

The developers (models) recorded this limit: the check and the command used separate connections, so an older node of another cluster could receive the command.

**Fix.** With the flag, each request has the path prefix `/checked`, which only a node that compares the ID routes. After a 404, the client reads the status and sends
the request on that same connection, and fails if it has closed.

**Cost.** Three requests for each one on an older node. An HTTP proxy that keeps the client's connection can still switch from one older node to another.

**Test.** `TestCommandDoesNotReachAnOlderNodeThatTakesTheAddressAfterTheCheck`.
