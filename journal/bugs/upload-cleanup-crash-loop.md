# The clean-up of multipart uploads made every voter panic at every start

**Found by** an independent stress tester (a model).

**Symptom.** After DeleteBucket on 208 uploads of 10,000 parts with a long key, seven of nine nodes exited with
`pebble: batch too large`, and again after each restart.

**Cause.** One entry held up to 1,000 aborts, each abort deleted its part rows one by one, and a replica applied all released
entries in one batch. The entry was committed, so each start replayed it.

**Fix.**

- More than 64 rows of an upload or a layout are deleted with one range tombstone. That covers aborts, completions, unused layouts and a
  PUT that shortens a layout. The resulting rows are the same, so it needs no protocol version, and an existing entry now applies.
- An abort reads the parts only to decide an expiry, and an expiry sends 8 aborts per entry. A completion reads only the parts that it names.
- A replica ends its batch after the entry that takes it to 4 MiB.
- Moving segments, the liveness read and the reference scan hold one part row at a time.
- From protocol version 3, a command that moves segments reads at most 10,000 part rows of a key. If there are more, the client sends one for each upload.

**Cost.** One range tombstone for each upload of more than 64 parts. An expiry takes one commit for each 8 uploads.

**Tests.** `TestCommandDoesNotVisitEachRowThatItDeletes` (over 10,000 operations in each case before) and
`TestLaggingReplicaAppliesEntriesInBoundedBatches` (23 entries of 1 MiB in one batch before). `TestMoveScansABoundedNumberOfParts` and
`TestFrameIsMovedBehindTheManyPartsOfOtherUploads` cover the moves.

**On real processes.** With `b42705b`, the report's script made seven of nine nodes panic. Started on those disks, `667b28f` served after 2 s, and was healthy with at most 0.2 GiB for each node (one run).
