# On a full XFS disk the ballast drained, and every request got 503

**Found by** a tester (a model). While another program kept taking the free space of nine XFS disks, five to seven journal stores failed within 400 deletions.
The same load passed on ext4.

**Cause.** A refill of [the ballast](../decisions/ballast.md) allocated all available bytes in one call, and kept nothing after `ENOSPC`. XFS needs 16 KiB more than it allocates,
so the refill failed unless the free space exceeded the whole deficit. The other program then took the excess of each release. The first measurements had used only tmpfs.

**Fix.** Each `ENOSPC` halves the step, and the refill goes on until a single block is refused.

**Test.** `TestBallastRefillsIfAnAllocationNeedsMoreThanItsLength`.

**Cost.** On a full XFS disk, a refill makes up to two `fallocate` calls for each halving instead of one in all.
