# A cluster without free inodes answered PUT with 503

**Found by** an independent tester (a model), as a lead from the code. It repeated on nine file systems without an inode; release `b42705b` gives 507.

**Symptom.** PUT gave 503, and the status counted no copy of intact data.

**Cause.** [An earlier fix](disk-without-inodes-stays-unhealthy.md) reported such a disk as failed, so that a seal would not wait for its fence.

**Fix.** The disk is reported as full. An unfenced replica on a full disk no longer keeps the status unhealthy once a reference scan has shown that no record
references bytes beyond the length.

**Cost.** That extent is compacted only after the disk has stored its fence. A seal still needs fences on two write replicas.

**Tests.** `TestSealEndsWithoutAFenceOnAFullDisk`, `TestDiskStateDependsOnFreeInodes`.
