# The long record could not decide ten histories

**Found by** a model, in a 30-minute record of 0ddb12e on 20 nodes.

**Symptom.** Porcupine reached its timeout of 20 s for 10 of 50,512 keys.

**Cause.** Not writes with an unknown outcome: eight of the ten had none. Each had 19 to 51 concurrent reads.
After a wrong choice for a write, Porcupine tries every subset of those reads.

**Fix.** `test/record` has its own exhaustive search. It orders a read, or a write that got 404 or 412, as soon as that has started and is valid.
Such an operation changes no state, so this excludes no solution. Only the at most five concurrent writes cause branches, and the search needs no timeout.
The model is unchanged.

**Result.** All ten histories are linearizable, each decided within 9 ms. So are the other keys: 6 s in all, and 50 ms for the slowest.

**Tests.** `TestSearchAgreesWithPorcupine` compares the verdicts on 4,000 random legal and illegal histories.
`TestSearchDecidesManyConcurrentReads` finds a stale read after 200 concurrent ones.

## The other errors in that record

| Count | Kind | Explanation |
|---|---|---|
| 8 | Status 500 | The checker's notation for an `Error` element under status 200. Each was a DeleteObjects with `ServiceUnavailable` for its key, during a fault that allows it. |
| 1,480 | Status 403 | Each was a PUT that the checker had signed with a wrong secret. |
| 265 | Log level ERROR | 240 report injected full disks, 23 injected I/O errors, and 2 an injected corruption of a journal store. |
| 80 | `lengthened a sealed extent` | A replica that the seal had not reached had up to 152 KiB more, which fits in one unacknowledged batch, and which [repair keeps](../../docs/repair.md#sealing). |
