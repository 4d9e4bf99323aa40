# An unmounted disk stayed active

**Found by** an independent tester of the data path (a model).

**Symptom.** After `umount -l` of a data disk, its objects stayed at four copies, and status called the disk active.

**Cause.** Every access gave ENOENT, which does not fail a disk, and repair kept choosing that disk.

**Fix.** Every second the node looks for each data disk's `extents` directory, through the [identity check](aliased-disk-deletes-replicas.md).
If the disk is unmounted, covered or erased, it fails. Nothing is created again, since that would put replicas on the root file system.

**Cost.** A data disk that is unmounted for a moment stays failed until its node restarts, and its copies are rebuilt.

**Test.** `TestDiskThatLosesItsExtentDirectoryFails`.
