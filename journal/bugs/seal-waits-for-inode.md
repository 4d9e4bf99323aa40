# No extent could be sealed on disks without free inodes

**Found by** a developer (a model), from a lead.

**Symptom.** In a test without a free inode on any disk, a crashed writer's extents stayed open. Compaction, which would free inodes, skips open extents.

**Cause.** A seal needs fences on two nodes, and each fence was a new file.

**Fix.** Each data disk gets the empty file `spare-fence` at start. If a fence cannot be created, it is a hard link to that file. Earlier releases honour it like any fence.
Linking to the replica was rejected, because a standby extent has none. A refused link does not fail the disk.

**Left.** The fence still fails if the disk has had no inode at any start of this version, or on tmpfs, which counts links as inodes.

**Cost.** One inode for each disk.

**Test.** `TestExtentsAreSealedWhileNoDiskHasAFreeInode`, on memory disks only.
