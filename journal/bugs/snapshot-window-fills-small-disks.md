# Overwrites got 507 while live data used an eighth of the disks

**Found by** a reviewer, and reproduced by a tester (both models).

**Symptom.** Nine disks of 220 MiB, 25 overwrites of 256 KiB a second, and the default snapshot window: 332 and 64 of 4,501 PUTs got 507.

**Cause.** A retention ends when the map shows a disk with under 20% free. That took up to 30 s, the next pass 10 s, and a second evacuation with its wait for downloads 11 s. The writes filled the last fifth in 13 s.

**Fix.** The map follows such a disk every 2 s. The leader remembers the extents that wait only for their retention, checks them every second, and does not wait for their downloads again.
It still reads each again, because the copy of a frame may have been lost during the window. The script then had no 507, with at most 1,568 of 1,980 MiB used.

**Cost.** While disks have under 25% free, the map can change every 2 s instead of every 30 s. A leader keeps the row of each retained extent in memory.

**Tests.** `TestRetainedExtentIsDeletedWithoutAPassOnceItsDisksFill`, `TestMapFollowsADiskWithLittleSpaceSooner`.
