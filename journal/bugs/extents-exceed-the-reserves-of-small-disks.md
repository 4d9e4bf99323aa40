# On disks of a few GB, a full cluster could not compact

**Found by** the author of [an earlier fix](full-cluster-compaction-deadlock.md) (a model), as its limit.

**Symptom.** After deletions in a full cluster, PUT got 507 until an extent was wholly dead.

**Cause.** An extent had up to 256 MiB, whatever the disks. Nine disks of 2 GB have reserves for about 45 MB of live bytes. A larger evacuation did not start, or started on a map that was 30 s old and stopped halfway.

**Fix.** An extent closes at half the reserve of the median disk, which is less than 256 MiB on disks under 25 GiB. The map follows a disk with under 25% free every 2 s.
A cold extent that cannot be evacuated is encoded, which needs an eighth of its length on each disk (8+7).

**Rejected.** An evacuation in resumable parts frees nothing before its last part, unless holes are punched into the source. Repair, scrub and the snapshot window all assume whole files.

**Limit.** The long extents of release 0.4 stay as they are. One that fits neither way waits for more deletions, or for a disk.

**Cost.** Small disks have more extents: at least 100 files on a full one.

**Tests.** `TestExtentsOnSmallDisksFitInTheReserves`, `TestColdExtentThatCannotBeEvacuatedIsEncoded`, `TestMapFollowsADiskWithLittleSpaceSooner`.
