# Writes got 503 in a split or a failover, because their new session counted as evicted

**Found by** a tester (a model) on 120 machines, where healthy nodes failed 217 PUTs without a fault, and then on one machine with 24 gateways. A second script showed it in a failover, in 6 of 6 trials.

**Symptom.** `outcome of the write is unknown: status STATUS_SESSION_EXPIRED`. Nothing was lost or applied twice.

**Cause.** A session's floor was the highest one that its gateway had been told of, and it was told only by a refusal. So once a shard had evicted one session, every new session was refused once.
That is harmless if the refusal arrives. If a split or a failover ends the first attempt without an answer, the write may not change its session, and the refusal of the retry is final.
Each split adds a session for each gateway, so 120 nodes filled the table of 2,048 after 17 splits. A merge also dropped sessions that were in use.

**Fix.** The floor of a session is the time of its creation. A client leaves a session after a minute, and a shard evicts only those that are three minutes older than the one that it admits.
So every session in use is above every shard's floor, also in a merge, and nobody has to learn a floor. The rule that makes eviction safe is unchanged and needs no clock: a wrong one can only cause a refusal.

| Option | Why not |
|---|---|
| Send the floor with every reply and hint | The first write of a restarted gateway can precede any reply, and the floor can rise while a write is in flight |
| Pass a route's sessions on to its replacements | It slows the filling of the table, and restarts still fill it. One unavailable shard would hold back the watermark of its siblings |
| Times as floors, with the former eviction of the least recently used | It needs no new protocol. But rotation would fill every table to 2,048 entries, about 200 MB on a node with 550 replicas by estimate, and more gateways than that would still fail |
| **Times as floors, and eviction by age** | Chosen. A table holds about three sessions for each gateway that writes to it, and up to 32,768 in a burst of splits |

**Wrong guess.** Evicting at most two sessions for each admission was meant to make one fast clock harmless. It does in a table of mixed ages. In one whose sessions are all young,
a clock that is over two minutes ahead still evicts live ones once there are 128. They are then refused once, as every new session was before.

**Still open.** A tester put all clocks a day ahead for 20 minutes, and corrected them. The evictions of that time leave the shard's floor in the future, and a floor never falls.
So a new gateway is refused once, as before the fix, and its first write gets 503 if it meets a failover. Release 0.4 passes that script, because its table was not yet full.
The fix stays, since the old bug needed no wrong clock. The highest floor in the cluster map would end this one. `TestKnownIssueSessionFloorStaysAheadAfterTheClocksAreCorrected` shows it.

**Cost.** One reading of the clock for each commit, and one new session row a minute for each gateway and shard that it writes to. The fix needs protocol version 5.

**Tests.** `TestFirstWriteOutlastsAFailoverAfterManySessions`, which fails with the failpoint `start-session-at-learned-floor`; `TestSessionInUseIsNeverRefused`; `TestYoungSessionsAreBoundedAndEvictedAlikeAfterARestart`.
`TestClientReplacesAnEvictedSession` now needs a wrong clock to reach the eviction.
