# A node with a stopped clock accepts a revoked key (open)

**Found by** an independent tester (a model), with `test/record` on 12 processes. `docs/security.md` stated the limit, but it had no test.

**Symptom.** Two nodes were paused for 12 s with their clocks stopped, and a key was revoked meanwhile. When they resumed, they answered three waiting GETs of that key with 200.

**Cause.** The [lease on the keys](restarted-node-accepts-revoked-key.md) expires by the node's own clock. It lasts until the next heartbeat brings the new map, or for up to 4.5 s of that clock if the node is cut off.

No local check can fix it, because such a node cannot tell that time has passed. Two other fixes were examined, and neither was built:

| Fix | Why not |
|---|---|
| `revoke` fails unless every node has the change | The node would accept the key all the same, and `revoke` would fail whenever one node is down. |
| Each request confirms the keys with another node | It would work. It needs the version of the keys in every metadata and Raft message, or one more round trip per request, and there was no time to test either. |

The checker of `test/record` has no exception for this, so a run fails if a revocation falls within a stopped clock.

**Test.** `TestKnownIssueNodeWithAStoppedClockKeepsARevokedKey`.
