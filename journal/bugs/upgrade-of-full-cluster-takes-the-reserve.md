# A node that was upgraded on a full disk could not return to release 0.4

**Found by** a tester (a model). Five of nine nodes with disks just below their reserve were upgraded and then returned to 0.4.
Their journal stores kept failing with `ENOSPC`, and in two of three runs every GET and DELETE got 503.

**Cause.** A start below the reserve counts [the ballast](../decisions/ballast.md) as in use, so the new ballast took every free byte. Release 0.4 cannot release it.

**Fix.** A node allocates no ballast until it has saved a cluster map that 0.4 refuses. A ballast that spared only the reserve would still have kept space from 0.4 for good.

**Test.** `TestBallastTakesNoSpaceUntilADowngradeIsRefused`.

**Cost.** Until the upgrade is complete, a disk without a free byte stops its journal store, as in 0.4. A new node has no ballast until it has joined.
