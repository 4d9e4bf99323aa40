# One unreadable sector at the end of the manifest failed the whole disk

**Found** by an independent tester (a model), on ext4 loop devices with a sector that fails reads. The node logged
`write .../MANIFEST-000001: input/output error` and failed the disk, with all its replicas.

**Cause.** Pebble appends to its manifest with buffered, unaligned writes. If the partial last block has left the page cache, the kernel reads it first,
and returns the error of that read from `write(2)`. Every error of a write failed the disk.

**Fix.** After a media error in an append that wrote nothing, the disk layer reads the file's last byte, if its block is partial. Only if that gives a media error too is the result `ErrUnreadable`.
The write still fails: the journal store stops as corrupt, discards all later writes, and is replaced on the same disk. The error also starts the check of the labels, which fails a dead disk.
A lost dirty page is reported by `fsync`, whose errors still fail the disk. All other appends use the same method; replicas and the log write whole blocks.

| alternative | why it was not built |
|---|---|
| Keep the last block in memory, and write it whole | Padding changes Pebble's format, and without it the kernel still reads the block. |
| Continue in a new manifest | Pebble treats a failed write of the manifest as fatal. |

**Result.** The tester's script failed the disk before the fix. With it, the disk stayed, the store was replaced, and the cluster became healthy.

**Cost.** One `fstat` and one read after a failed append. If that read succeeds, the cause is unknown and the disk fails, as before.

**Tests.** `TestFailedAppendSparesTheDiskOnlyIfItStartsInAnUnreadableBlock`, `TestAppendToAnUnreadableManifestStopsTheDatabaseAndSparesTheDisk`. Memory disks now model that read.
