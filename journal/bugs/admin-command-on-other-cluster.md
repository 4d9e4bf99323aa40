# An operator's command could act on another cluster with the same token

**Found by** the developers (models), as a recorded limit.

**Symptom.** If a node of another cluster has the admin address and the token is shared, the command succeeds there.

**Cause.** The client knows an address and a token. Both are the same in the intended and the wrong case, so no check can tell them apart.

**Mitigation.** `--cluster-id` gives the client the missing fact, and a node of any other cluster answers 409. Without the flag the fault remains. Remembering the first cluster seen
at an address was rejected: it needs state on every operator's machine, and refuses a cluster that was created again.

`tyto console` made no request, and so ignored the flag. With the flag it now asks the node first.

**Cost.** None. A node of an older build ignores the header: see [cluster-id-ignored.md](cluster-id-ignored.md).

**Tests.** `TestAdminRequestForAnotherClusterIsRefused`, `TestConsoleChecksTheClusterID`, `TestKnownIssueAdminRequestWithoutAClusterIDActsOnAnyClusterOfItsToken`.
