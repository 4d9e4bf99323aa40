# After a second rebuild, the status listed the voters of the first

**Found by** an independent tester (a model), with processes. **Open.**

**Symptom.** A gateway with the map of an earlier rebuild became reachable during a rebuild of other nodes. Reads and writes succeeded,
but the status listed the earlier voters, which were down, and said `6 of 6 shards have 0 of 9 live voters` until further nodes joined.

**Cause.** The controller [continues from the gateway's map](rebuild-of-majority-reverts-revocation.md). Both rebuilds have number 1 and about the same generations,
so `isNewerThanDirectory` discards the leaders' reports. A leader raises its generation only once it has met a superseded replica, or if the listed voters
[cannot be a serving majority](restored-map-keeps-lost-voters.md). Voters that are only down give neither proof.

**Not fixed.** From reading the code: the controller could take the directory from its stored map, but the routers would keep the entries with the higher generations,
and the splits of the earlier rebuild would be dropped although that rebuild may still win. No fix was attempted.

**Test.** `TestKnownIssueMapOfAnEarlierRebuildKeepsItsVoters`. It also shows that the return of one listed voter corrects the status.
