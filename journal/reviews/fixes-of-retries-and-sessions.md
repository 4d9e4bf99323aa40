# Test of the fixes for conditional calls, self-copies, sessions and idle uploads

Commit 1d1fea0a, on nine processes of a heavily loaded machine. The tester is a model that did not write the fixes.

## Finds

| Name | Effect | Runs |
|---|---|---|
| `idle-sweep-aborts-upload-under-new-rule` | A rule that is stored during a sweep protects nothing: over 700 uploads were aborted, against `x-amz-abort-date`. Shards ignore the bucket's generation in a command with `IdleSince` | 3 of 3; control passes |
| `session-floor-stays-in-the-future` | After all clocks were ahead for 20 minutes and were corrected, a new gateway's first write gets 503 in a failover. Minor; 0.4 passes | 6 of 6 trials; control passes |

The first needs 144 epochs, which take 24 hours. A build with shorter epochs aged the disks; the unchanged binary did everything else.

## What was tried

**Conditional calls: no second effect, and one exception to "one result".** Six runs made 32,000 calls: PUT, DELETE, DeleteObjects, copies, self-copies, part copies and completions, and some plain PUTs.
Attempts went to random nodes, in random order, concurrently or with a timeout of 30 ms. A checker compared all definite responses of each call, and the versions and markers that remained. A third of the calls had one key.
- Faults: kills, pauses, isolation, slow links, stepped clocks, a wiped journal disk, a lost zone and restarts of all nodes, with splits and merges. One run was starved, and made only 841 calls.
- A rolling upgrade from 0.4 under that load, with the attempts in order, gave no 5xx. Retries of copies that began before its end lacked the source's version ID, as in 0.4.
- Eleven kinds of call got their first result under a quota and on full data disks. So did a copy whose source bucket was deleted or created in between.
- The exception, seen in both runs of that check: after a retry gets `404 NoSuchBucket` for its own bucket, and that is created, a late first attempt succeeds. No shard can store that refusal; the manual should say so.

**Self-copies and restore: no find.** Six restores of 200 keys with random histories, partly written by 0.4, matched in bytes, headers, tags, checksums and encryption, with a node paused. Each second run changed nothing.
A restore in the middle of the upgrade was refused.

**Removed nodes: no find.** Paused, isolated and replaced gateways of 0.4 committed nothing. A removed gateway and a leader, both cut off from the controller, gave 503 to new requests. An upgrade did not end while a leader was cut off.

**Sessions: the second find.** No plain PUT was applied twice, across the upgrade or with all clocks running up to 200 times too fast and two of them 500 s off.

**Lifecycle: the first find.** A rule without a selector gets 400. `<Filter><And/></Filter>` and `<Filter Prefix="a"/>` are accepted, and by the code select the whole bucket.

## Ports

- `restore-ignores-encryption` keeps the trigger and the verdict. It shows on 0.4, and is absent on this commit.
- `removed-old-gateway-overwrites-versions` keeps the faults, timing and verdict, but **its default mode is absent on 0.4 too**, so it proves nothing. `--unprotected` shows on 0.4 (25 commits) and is absent on this commit, also with `--replace`.
  Make that mode the default, correct its "expected" text, and add a README.

## Changed tests

- **Weaker:** the two tests that replace `TestIdleUploadExpiresAndItsPartsAreReclaimed` and `TestOnlyIdleUploadsAndThoseOfDeletedBucketsExpire` abort no upload that has a part, and no longer check that its bytes are freed.
  With `isUploadActive` changed to take every part for recent, all tests named `Upload`, `Idle` or `Bounded` in `node`, `state`, `client` and `compaction` pass. Both former tests aborted such an upload.
- `TestDecommissionedNodesBehindAPartitionCannotUseARevokedKey` now requires the refusal of the read, which is stricter. It was the only test that named `ErrKeysOutdated`; the floor of reads keeps its own mutant.
- The mutant `deduplicate-first-attempt` moved to the new rules, so the rules of 0.4, which apply during the upgrade, have none. Their test remains.
- The model of attempts, new since 0.4, went from 600 to 360 steps. The other changes, also those of the lifecycle parser's tests, are as strict as before.

## Leads left

- A shard that one key's results put above the split size cannot split, but asks the budget for a split every second (`admitResize` precedes `FindMedianKey`). Several could starve merges and moves. By reading.
- A proxy or libcurl that repeats a request sends a second `attempt=1`, which competes with the first, as the rule for `fork` demands.
- During the upgrade, a self-copy of a noncurrent version that rewrites bytes gets 503, which 0.4 served. By reading.
- Not run: the expiry of results, 5,000 calls a second, full journal disks, temporary credentials, the lease modes, a restore against concurrent writers, and an upload in progress on a removed gateway whose leader lacks the new map.
