# A restore over the original exited with 0 and restored no lost object

**Found by** a tester (a model), in [the new backup script](backup-commands-omit-keys-and-changes.md), before any release had it.

**Symptom.** A cluster had lost its master key, or its data disks. `sync-bucket.py` from the backup printed "6 objects in the source, 0 failures", and all six GETs still got 503.

**Cause.** The script took equal ETags for equal bytes. A HEAD needs only the record, so a lost object still has its ETag. The tests restored into an empty bucket, never into the damaged one.

**Fix.** A pass reads each existing copy, and replaces one that cannot be read. That also repairs a backup whose store has lost bytes. Reading one byte would find a missing key, but not a lost block.
`--trust-etags` gives the former behavior to frequent backup passes. The safe mode is the default, because a restore is the pass for which nobody reads the options.

**Cost.** A pass without the flag reads the whole target.

**Test.** `test_restore_over_the_original_replaces_lost_objects`.
