# A disk under a second path made its node delete live replicas

**Found by** an independent tester of the data path (a model).

**Symptom.** After one data disk was mounted over another under running nodes, 33 of 90 replica files were deleted as orphans.

**Cause.** A disk's identity was checked only at start. The first disk's files looked unlisted on the second, and each counted as a copy of itself.

**Fix.** A disk records the device and inode of its directory. Every operation that takes a path compares them first, and returns `ErrUnmounted`.
That is deliberately not "no such file", which callers take for an empty replica or a completed deletion.

| Rejected | Why |
|---|---|
| A check every second | It races with the orphan pass |
| Access through a held directory (`os.Root`) | It needs a second implementation of Pebble's file system, and an unmounted disk would go on working unnoticed until the next start |
| Failing the disk in the check itself | A journal disk that is mounted again must recover without a restart |

A mount can still fall between the check and the operation. A wrong deletion needs a wrong listing and wrong confirmations before it, each behind its own check.

An empty directory that was given twice through a symlink started as two disks: it has no label to compare, and a process can take its own file lock
again. The start now compares the directories of all disks, and refuses before it writes.

**Cost.** One `stat` for each open, listing, rename and deletion.

**Tests.** `TestDiskTouchesNoFileOfAnotherDirectoryAtItsPath`, `TestEmptyDiskThatIsGivenTwiceThroughASymlinkIsRefused`.
