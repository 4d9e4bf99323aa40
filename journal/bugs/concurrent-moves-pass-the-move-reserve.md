# A decommission takes the remaining disks of its zone to their reserves

**Found by** a tester (a model), in 3 of 3 runs. **Open.**

**Symptom.** The other disks of the zone had 1.7 reserves free, and the node's data did not fit. They ended at 0.3 to 1.1 reserves instead of 1.5. With another zone down, 6 of 10 PUTs then got 507 in one run.

**Cause.** The planner tests each file alone against the map, and counts no move in progress. The disk takes a move like a repair, down to one reserve.
A rewrite for a narrower code is budgeted by the two emptiest zones, so it ignores the zone that shrinks.

**Fix idea.** A write purpose for moves, which the disk refuses below `GetMoveReserve`. Budgeting a rewrite by all three zones needs care, since a decommission must end with a zone down.

**Test.** `TestKnownIssueConcurrentMovesPassTheMoveReserve`.
