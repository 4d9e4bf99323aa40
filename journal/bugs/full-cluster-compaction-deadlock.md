# After deletions in a full cluster, compaction exhausted the reserve and freed nothing

**Found by** an independent tester of the data path (a model).

**Symptom.** PUT still returned 507 two minutes after a sixth of the objects was deleted. Every disk had 0 bytes free, and hundreds of evacuations failed.

**Cause.** A leader started eight evacuations at once, in the order of their IDs, whatever the free space. They shared the reserve until it was
exhausted, so none finished.

**Fix.** A leader admits an evacuation only if its estimated live bytes fit the space that the map reports (`compaction/budget.go`). Those that need
the reserve go fewest live bytes first, and one that cannot finish does not start. The store keeps
[a part of the reserve for the journal](fifth-copies-fill-reserve.md).

Admission alone did not pass the script: one new extent exhausted two of the three disks in each of two zones, which left no placement.
So on disks with less than twice their reserve free, compaction's extents close at an eighth of the reserve (128 MiB from 50 GiB on).
Its batches are at most 1/32 of the reserve, because one that a disk refuses still takes space on the other three.

The two leaders of the extent table still competed for the reserve. They now send every evacuation that exceeds their share to one node, which
runs them in turn (`EvacuateRequest.is_exclusive`; an older node ignores it).

**Rejected.** One evacuation at a time while any disk is full would limit a large cluster with one full disk to one extent in 11 s.
Committing the frames of a failed batch would keep reserve that their extent's reclamation now returns.

**Limit.** Live bytes are an estimate, and the map's free space can be 30 s old. If the reserves hold only about one extent's live bytes,
as on disks of a few GB, an evacuation can still exhaust them before it ends. Compaction then resumes when an extent is wholly dead or a disk is added.

**Cost.** A nearly full cluster compacts more slowly (one extent in about 12 s, of those that exceed a share), and its pass can take 60 s longer for every 256 extents that need the reserve.

**Tests.** `TestFullClusterReclaimsEveryExtentWithinItsReserve` and `TestEvacuationThatCannotFinishDoesNotStart`, which also fail with the store's check alone, and
`TestEvacuationSpreadsOverTheReserves`, `TestLeadersUseTheReservesInTurn`.

**Later.** An extent that fits only by its estimate is now [measured first](sealed-extent-exhausts-reserves.md).
