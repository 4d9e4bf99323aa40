# After deletions of other keys, a key's only version failed a condition on its own date

**Found by** an independent tester of the clients (a model).

**Symptom.** With over 2,048 other keys of the shard created and deleted in the second of a PUT, `If-Unmodified-Since` with the object's own date gave 412.

**Cause.** An eviction raised the tombstone floor to the median, which was in the current second, and the floor stands for an earlier version of every key.

**Fix.** From protocol version 3, an eviction keeps the tombstones from the deleting gateway's previous second on. That includes those from a clock
that is ahead. It runs once for each 2,048 added tombstones. Above 32,768 it takes the median whatever its time, which errs towards "modified" as before.

**Cost.** Up to 32,768 tombstones and not 4,096, in a shard that deletes thousands of new objects a second.

**Test.** `TestDeletionsOfTheSameSecondDoNotMarkANewKey`.
