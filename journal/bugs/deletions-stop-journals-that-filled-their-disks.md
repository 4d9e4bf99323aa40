# Journals that fill their own disks stop, and deletions use up the ballast

**Found by** a tester (a model). Empty objects with long keys and metadata filled nine disks of 24 MiB. In three runs at most 500 of over 5,000 objects could be deleted,
and then DELETE, GET and LIST got 503. With disks of 64 MiB the cluster served, but two stores failed in each run.

**Cause** (by reading). A leader refuses growth only when five voters have used half of [their ballast](../decisions/ballast.md) or deferred a compaction, and the ballast is at most 5% of the disk.
The tables then fill most of the disk, so no compaction fits, and tombstones only add to them. A store without a ballast cannot open, because Pebble writes a manifest first.

**Not fixed.** No fix has been tried. The next step is to refuse growth while the free space is less than the largest compaction needs.

**Test.** `TestKnownIssueDeletionsStopAStoreThatFilledItsDisk` expects the failure of one store's database.
