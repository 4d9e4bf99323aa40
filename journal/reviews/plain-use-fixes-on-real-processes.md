# The fixes for ordinary use, tested on real processes

A model that had not written the code tested retried conditional writes, conditional DELETEs, abandoned writes, revocation floors and listings
with metadata. It read the code behind each promise, and then ran scripts against nine `tyto server` processes in three zones, on builds `0170f84` and `473e2b6`.
No confirmed data was lost. One documented limit does not hold.

The disks were on tmpfs and the machine was overloaded, so the runs say nothing about fsync or speed. Each ran once, unless noted.

## The find: several merges evict recent results

The guarantee covered a shard's latest 8,192 identified conditional writes, "or 4,096 after a merge". A merge interleaves the results of both shards by age,
and each shard counts age in its own commands. So the old results of an idle shard look as recent as any, and `k` merged shards keep about 8,192 / `k` each.

Twenty DeleteObjects requests deleted 1,000 keys each with an `ETag`, in key order, in a bucket that load had split. All were retried 30 s later.

| Merges meanwhile | Keys of the last two requests that got their first result, of 2,000 | Of all 20,000 |
|---|---|---|
| 7 | 1,365 | 8,192 |
| 9 | 819 | 8,192 |
| None | 2,000 | 20,000 |

A first attempt with random keys missed it: every shard then has a part of every request, so the ages agree.

The other retries are evaluated as new requests, as in 0.3. By default a shard merges only after ten idle minutes, and SDKs retry within seconds, so mainly a busy shard
that absorbs two idle ones in quick succession is exposed. A fix needs an age that shards can compare, such as a time in each result. It [was made afterwards](../decisions/retried-conditional-writes.md),
and tested only in the state machine.

## The checked load

With `--shard-split-load 100 --shard-merge-delay 2s` and a hot prefix that moved every 6 s, shards split and merged throughout. These clients ran side by side, through random nodes:

| Client | Expected |
|---|---|
| The only writer of a key: conditional PUT, copy, copy onto itself, completion, DELETE and DeleteObjects, each retried under one invocation ID | No 412 or 404. A repetition, at once or after later writes, gets the first result and changes nothing |
| Eight concurrent PUTs with `If-None-Match: *`, half of the time with one shared ID; then eight DELETEs with `If-Match` | One 200 and seven 412; one 204 and seven 404 |
| Creates a key, uses it on every node, revokes it, and sends six kinds of request to every node | No result other than 403 once the revocation has succeeded |
| Fills a bucket, loads its range, and races DeleteBucket with a PUT | Never both succeed. A bucket with an object stays, and a new one of that name is empty |

At the end, every key was read back, and the status had to be healthy. No run broke an expectation.

| Faults | Requests | Shard IDs seen | Revocations | Notes |
|---|---|---|---|---|
| None | 11,014 | 43 | 29 | No request failed |
| One node paused during each revocation | 18,749 | 49 | 18 | No request with another key failed on the other nodes |
| A zone or two nodes killed or paused, 9 times | 7,454 | 27 | 23 | |
| The same with `--coherence lease`, 13 times | 21,527 | 65 | 44 | |
| All nodes killed and their markers deleted, 7 times | 8,876 | 27 | 22 | Served again within 3.4 s. After the deletion of all keys, 447 MiB fell to under 1 MiB within a minute |
| The same 14 times, with half the split load and merge delay | 27,796 | 62 | 56 | 1,522 MiB fell to 1 MiB within a minute |
| Rolling upgrade from 0.3 | 12,349 | 43 | 17 | No request failed |
| The same with a gateway upgraded last, and two reboots of all nodes in mixed versions | 29,897 | 80 | 27 | One retry was refused before the upgrade was complete, as in 0.3 |

During an upgrade, the clients expected only what 0.3 promises, and waited 5 s after a revocation.

## Single scenarios

| Scenario | Result |
|---|---|
| A gateway is paused with a stopped clock during a revocation, and resumes with 30 kinds of request queued. 10 rounds | All 300 got 403. Without the revocation, none did |
| Uploads of 100 B, 100 kB and 20 MiB are in progress during a revocation | 403 and no object for the revoked key, 200 for another |
| An ID is reused in a first attempt, or with another body, other metadata or another access key | 412 |
| A PUT and a copy of 30 MiB are retried after an overwrite; a DELETE is retried after the same bytes were written again | The first result, and no effect |
| Attempt 1 of a creation arrives on an open connection after attempt 2 and a DELETE | It creates the key again. That is the documented limit of a write without a response: a first attempt is never treated as a retry |
| 30 clients send writes to a paused node, close or reset, and write again elsewhere. Four pause lengths from 50 ms to 3 s, with and without TLS | None of 240 later writes was replaced. With the connections left open, all 60 were |
| 6,057 pipelined requests with bodies up to 400 kB, `Expect` and empty lines: over TLS, plain, and plain with a half-close | Every response was right and in order |
| A half-close after eleven kinds of write, including HTTP/1.0, and a PUT and copies of 48 MiB | All succeeded, in 0.6 s or more |
| Listings with `metadata=true` under a grant for a prefix, with markers outside it, and with XML characters in values | Wider prefixes got 403. The pages had exactly the granted keys, and their values |
| The same listings during overwrites, and after changes of metadata and tags | No entry mixed two versions or was stale |

Not tested: a TCP proxy before the probe, power loss, real SDKs, and the expiry of keys.
