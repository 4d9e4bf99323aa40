# A disk without free inodes kept the cluster unhealthy

**Found by** an independent review against operating-system and library behaviour (a model).

**Symptom.** After a restart, 26 extents stayed open for good, and status named no disk.

**Cause.** Sealing an extent needs a fence, which is a new file. A disk's state depended only on its free bytes.

**Fix.** A disk is reported full below a reserve of inodes (2%, at most 65,536), so the store itself never uses the last ones. If something else does, the disk
is reported failed until it has one again. Failing it for good was rejected: directories on one file system would all stay failed until a restart.

**Cost.** A second `statfs` for each disk and heartbeat.

**Test.** `TestDiskStateDependsOnFreeInodes`. The report's script covers a real file system.

**Replaced.** The failed state [had a bug of its own](no-inodes-gives-503.md).
