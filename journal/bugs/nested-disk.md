# A disk could lie in a directory that its node deletes

**Found by** a developer (a model), from a lead.

**Symptom.** A node started with one `--disk` inside `obsolete-store` of another. The deletion of that disk follows from the code, and was not observed.

**Cause.** A node deletes three kinds of directory with their contents: `obsolete-store`, `incoming-store` and a replaced `journal-N-X`. The start only refused equal directories.

**Fix.** The start refuses a disk in one of those, also through a symlink. Other nesting stays allowed, since a mount point can lie within another disk, and a node ignores names that it does not know.

**Left.** A node cannot see the disks of another process.

**Tests.** `TestDiskInAStoreDirectoryOfAnotherDiskIsRefused`, `TestDiskMayBeNestedOutsideTheStoreDirectories`.
