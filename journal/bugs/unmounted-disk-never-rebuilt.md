# An unmounted disk stayed active

**Found by** an independent tester of the data path (a model).

**Symptom.** After `umount -l` of a data disk, its objects stayed at four copies, and status called the disk active.

**Cause.** Every access gave ENOENT, which does not fail a disk, and repair kept choosing that disk.

**Fix.** Each heartbeat reports a disk as failed while its path fails the [identity check](aliased-disk-deletes-replicas.md). A disk whose `extents`
directory has vanished fails for good. Nothing is created again, since that would put replicas on the root file system.

**Failed attempt.** The first fix failed an unmounted disk until the next restart. A second tester (a model) showed that this was worse than the bug: by default a data disk
holds the journal, so two zones that were unmounted for 5 s never recovered.

**Cost.** The copies of a disk that is unmounted for a moment start to be rebuilt.

**Tests.** `TestDiskIsFailedOnlyWhileItIsUnmounted`, `TestDiskThatLosesItsExtentDirectoryFails`.
