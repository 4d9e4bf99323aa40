# Fifth copies and repair filled the reserve of full disks, which stopped their journals

**Found by** an independent tester of the data path (a model).

**Symptom.** With one zone full, PUTs left its disks with no free byte. Repair then exhausted two more disks, and GET and DELETE returned 503.

**Cause.** Only the placement of write replicas respected the reserve, and only once the map reported the disk as full. The store enforced nothing.

**Fix.** The store checks every write that extends a file (`spaceGuard`). A disk below its reserve takes only compaction's appends and the
extension of a fenced replica, and no replica gets the last quarter of the reserve. A rewrite in place needs no space. The writer assigns
no fifth copy to a full disk; repair adds it once there is room. A disk that refuses compaction is avoided for 5 s (`health.Exhausted`),
because the map does not distinguish it from other full disks.

**Limit.** The journal can itself outgrow its reserve on a small disk. On the script's disks of 256 MiB, its preallocated log
and other files took 3 MiB of the 4.5 MiB that were free, with no replica on the disk.

**Cost.** One mutex for each append, and two `statfs` calls for each disk every 100 ms while it is written. Compaction has three quarters of the reserve.

**Tests.** `TestOnlyCompactionAppendsToAFullDiskAndLeavesTheJournalReserve`, `TestFullDiskIsRestoredOnlyInPlaceOrForASeal`, `TestFullZoneGetsNoFifthCopy`.
