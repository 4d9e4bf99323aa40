# A split that a rollback has lost stays in the map (open)

**Found by** an independent tester of the journal (a model).

**Symptom.** All nine journal disks were restored to before a split, and the data disks stayed current. The split-off keys gave 503 for 60 s, although every journal held them
(2 of 2 runs, and 1 of 1 on `b42705b`). The status said that the shard waited for nine nodes, all of which ran. Neither `tyto recover --confirm --accept-data-loss`
("no replica of the shard is reachable") nor a restart helped. Keys below the split were served, and so was the key in a control without the split.
In memory, the queried node also stayed unready for three minutes: "shard 1000 has no leader yet".

With eight journals restored, the range still failed 45 s after the procedure for diverged replicas (one run, no control).

**Cause** (by reading). The saved maps survive and list the lost shard. They include the root shard's restored map, so the controller continues from them. The restored parent owns the whole range
at a lower generation, so `isNewerThanDirectory` and `Router.addShardLocked` discard its descriptor as outdated.

**Attempts.** None: it was found too late to test a change.

**Fix to try.** When a report overlaps entries of a higher generation, the controller asks the reporting leader for its descriptor in a quorum read. If that read began after the entries
were recorded and still gives the lower generation, the report is not merely late. If no voter of the other entries holds a replica of them, the leader commits a generation above theirs,
and the directory and the routers replace them by today's rules. A silent voter must block this, since it may hold the newer writes.

**Test.** `TestKnownIssueRolledBackSplitStaysInTheMap`.
