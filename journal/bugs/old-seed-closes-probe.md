# An upgraded gateway could not join through one seed of b42705b

**Found by** an independent tester (a model), with processes.

**Symptom.** If at most half of the `--join` addresses answered and those ran `b42705b`, a new node or an upgraded gateway never joined. Its log named only an absent seed.

**Cause.** `checkSeeds` expects `rpc.ErrNoHandler` from a build without the probe method. Between a member and a node that has not joined, `b42705b` closes the connection
for an unknown method instead. `probeRegistered` and `findUnknownSeeds` had the same assumption for an old node that has not joined.
The other users of `ErrNoHandler` call between members, and `b35770d` answers every unknown method.

**Fix.** The probe method is declared `WithMinVersion(3)`. If it fails on such a connection, and the peer's hello named a lower version, the error is `ErrNoHandler`.
The log of a waiting node gives the error of each seed. Deciding from the hello without a call was rejected: a dead peer's idle connection would keep answering for it.

**Cost.** Each such probe still ends the connection, and the join request dials again.

**Tests.** `TestOlderPeerLacksANewJoinMethodWhicheverEndIsAMember`. With processes and one remaining old seed, the upgraded gateway was ready after 1 s; before, not within 45 s.
