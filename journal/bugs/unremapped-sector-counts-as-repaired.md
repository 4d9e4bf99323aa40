# A sector that stayed unreadable after a write counted as repaired

**Found by** an independent tester (a model), with processes on ext4 over a faulty block device.

**Symptom.** The device accepted writes to a bad sector, but still failed its reads. Every `tyto scrub` printed `REPAIRED 1` and exited with 0, and the status showed five copies of an extent with four.

**Cause.** A restore overwrote the damaged range and synced it, but never read it back.

**Fix.** A write over damaged bytes is read back with `O_DIRECT` and compared. A difference gives `STATUS_DISK_FAILED` for that request only, which older coordinators also take for a fault of the destination.
The scrub counts a failure, the replica becomes incomplete, and after the usual retries it is rebuilt on another disk. The disk stays in use.

**Cost.** One more read for each in-place write. The restore of that replica stops at the sector. A new copy is not read back, and a device that answers from its own cache passes the check.

**Tests.** `TestSectorThatStaysUnreadableAfterAWriteMovesTheReplica`. With processes, the first scrub exited with 1, and the copy moved to another disk.
