# A split that a rollback had lost stayed in the map

**Found by** an independent tester of the journal (a model).

**Symptom.** All nine journal disks were restored to before a split, and the data disks stayed current. The split-off keys gave 503 for 60 s, although every journal held them
(2 of 2 runs, and 1 of 1 on `b42705b`). The status said that the shard waited for nine nodes, all of which ran. Neither `tyto recover --confirm --accept-data-loss`
("no replica of the shard is reachable") nor a restart helped. Keys below the split were served, and so was the key in a control without the split.
In memory, the queried node also stayed unready for three minutes: "shard 1000 has no leader yet".

With eight journals restored, the range still failed 45 s after the procedure for diverged replicas (one run, no control).

**Cause** (by reading). The saved maps survive and list the lost shard. They include the root shard's restored map, so the controller continues from them. The restored parent owns the whole range
at a lower generation, so `isNewerThanDirectory` and `Router.addShardLocked` discard its descriptor as outdated.

A lost merge had the same effect, and the status was then healthy, since the listed shard had a leader.

**Fix.** The survey of `tyto recover` finds each shard that has a leader and a reachable majority, while an entry that the map had before the survey divides its keys
differently in no lower a generation. It lists that shard in place of the lost entries, and the status names it. With `--accept-data-loss`, the ordinary rebuild
gives it a generation above theirs, and the directory and the routers replace them by the existing rules. An interrupted rebuild resumes with the same range.

**Rejected.** Raising the generation without an operator once all voters of the lost shard deny having it. The map proves that committed entries are gone, and
the lost shard may have moved to voters that no saved map lists. So the keys give 503 until the operator decides, and the tester's script still reports its first 60 s of errors.
Its `recover` step now exits with 0, and the key is then served. With eight journals restored, `recover` after the procedure rebuilds the shard too (one run).
The key that the lost history had deleted stayed unreadable there: the status reported its extent as missing, presumably reclaimed.

**Cost.** The shard's other keys are unavailable for the 5 s of the rebuild. No format or message changes.

**Limit.** Replacements of voters raise the generation too. If they overtake the lost entries, the shard serves without the lost writes, as after a rollback without a split.

**Tests.** `TestRecoverRemovesARolledBackSplitFromTheMap`, `TestRecoverRemovesARolledBackMergeFromTheMap`.
