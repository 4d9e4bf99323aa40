# The first attempt to reach the journal decides a conditional call

This replaces the storage and the rules of [retried-conditional-writes.md](retried-conditional-writes.md), which still apply during an upgrade from 0.4.

**Problem.** Testers (models) broke that design in eight ways: [two applications](../bugs/conditional-call-applied-twice.md), [three wrong IDs](../bugs/retry-had-another-request-id.md) and
[three wrong answers to a retry](../bugs/retry-got-503-or-an-incomplete-result.md). Three of its guesses were wrong.

- "It does not matter which attempt commits first." It did: a first attempt was never looked up.
- "A refused attempt has no effect to report." A refusal is a promise that no other attempt has an effect later.
- "Retries that are rarer still." At 5,000 writes a second, 8,192 results last 1.6 s, and an SDK's read timeout is 60 s.

**Decision.** One rule for every operation: the first attempt to reach the journal stores its outcome, and every other gets `STATUS_CALL_DECIDED` and reads it.
A refusal that the gateway finds itself, such as a copy's absent source, goes through the journal too, because only there can it exclude an attempt that is still on its way.
One function, `finishCall`, ends every operation in the gateway. A status is all that a session keeps of a command, which is why the result is read and not returned.

## Where the results are

Ten attempts with timeouts of 60 s and backoffs of 20 s take 13 minutes, so the lifetime is 20. At 5,000 calls a second, one shard then has 6 million results. The sizes below are computed; only the last option was built.

| Option | At 6 million results |
|---|---|
| More shard-local rows | 600 MB that a split copies to both halves in one batch, and an index in memory. A shard with over 2 MiB cannot merge |
| Shard-local hashes, and 503 for an evicted result | 48 MB, with the same two problems. The client never learns its result, and each false match of a smaller filter fails a call for good |
| A floor in time, and 503 for every retry without a result | A retry does not say when its call began, so on a busy shard no call would survive a lost first attempt |
| **Rows in table 7, under the object's key** | No memory. A split divides them, and merges and snapshots carry them, without new code |

The rows are not in the order of time, so deleting them takes a scan. It runs outside the journal, on the leader, and proposes the IDs of up to 1,000 old rows in an entry. A cursor inside `Apply` would have needed no
background work, but an idle shard would keep its rows and never merge, and one apply could step over millions of deleted rows. As for uploads, a row is old only if both a wall clock and the epoch say so.

## Repeated IDs

An SDK's generator can repeat after `fork`, so two first attempts must compete. A result therefore records whether a first attempt has arrived. The late first attempt of a retried call takes that one place, and any other is evaluated.
If its outcome differs from the stored one, a retry could belong to either call, and gets 503. Before, the loser's retry got the winner's success.

No server can separate two identical calls with one ID if one of their first attempts never arrives.

## The upgrade

Commands carry both IDs and a flag. Without the flag, the rules of 0.4 apply, after one look at table 7. That table is empty while a replica of 0.4 exists, so all replicas agree, and afterwards it stops the late commands of a gateway with an older map.
A retry with the flag also looks for a result under the former ID.

## Limits

- A first attempt with a streamed body that is refused for space is answered at once, and stores nothing. Its client either sees that answer and stops, or never sees it.
- An attempt that ends over 20 minutes after the deciding one is evaluated again, unless the stored version is still current. A 503 for every slow retry would make such uploads impossible to retry.
- The results count towards a shard's size, so a hot key's shard splits earlier, and merges up to 35 minutes later.

## Cost

An identified conditional call reads one more row on each replica. A refusal writes a row too, and one that a gateway finds takes a commit. Other requests are unchanged.

`BenchmarkConditionalCallsOnOneKey` makes 600,000 calls on one key, with nine replicas and three gateways in one process, on memory disks and four cores of a machine that others were using. Three alternating runs:

| | Rules of 0.4 | Stored results |
|---|---|---|
| CPU for each call, of all replicas together, in µs | 188, 187, 257 | 215, 234, 336 |
| Calls a second | 18,400, 18,200, 7,700 | 17,100, 14,300, 6,100 |
| Deleting all results afterwards, in seconds | | 8, 12, 27 |

So a conditional call costs 14 to 31% more CPU in the journal, and its deletion comes on top; that ran at least 3.6 times as fast as the calls. On nine processes, at 600 to 1,200 PUTs a second, the difference was below the noise:
1.3 to 2.5 ms of CPU for each PUT before, and 1.7 to 2.1 ms after. A shard with all 6 million results, or on a real disk, was not measured.

**Tests.** `TestCallsMatchAModelInAnyOrderOfAttempts` sends attempts in random orders to a shard that restarts, splits and merges. `TestAttemptsOfACallHaveOneEffectAndOneResultInAnyOrder` does so for whole operations
in each state of versioning, with another session for each attempt. `TestCallThatStraddlesTheUpgradeHasOneEffect`, `TestCallResultExpiresAfterItsLifetimeAndTwoEpochs`.
