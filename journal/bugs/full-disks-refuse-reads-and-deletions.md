# On disks without a free byte, GET, LIST and DELETE got 503

**Found by** a tester (a model). The failure of DELETE was a known issue; that of reads was not. Another program filled the disks of nine nodes.
After a few dozen deletions every request got 503, so no client could free space.

**Cause.** The reserve was only a threshold for Tyto's own writes. At `ENOSPC` each journal store failed, and could not open again, because Pebble writes a manifest first.
Without stores no shard has a leader, and every read needs one. Compaction had the same dependence: it needs free space to free any from a partly live extent.

**Fix.** [A ballast](../decisions/ballast.md) on each disk, a log that shrinks with the free space, and a refusal of the commands that add records.

**Tests.** `TestDisksWithoutFreeBytesServeReadsAndDeletionsAcrossARestart`, `TestWritesResumeAfterEachFillingOnceMostOfEveryExtentIsDeleted`,
`TestStoreLeavesAFullJournalDiskWhileWritesContinue`, `TestJournalsThatCannotMoveRefuseGrowthAndAcceptDeletionsOfTheSameBatch`,
`TestCompactionThatExceedsTheBallastWaitsUntilRowsAreDeleted`, and those of `internal/disk/ballast_test.go`.
They replace the expected failure, whose injected fault refuses every write whatever the free space, as no file system does.

**Cost.** Up to 1 GiB of each data disk, and up to 1 GiB more on the disk of the journal. Four `statfs` and `stat` rounds a second for each disk, and one atomic load for each commit.
