# A raised boot ID was used before a majority knew it

**Found** in review, and noted in [boot-ids.md](../decisions/boot-ids.md). A replica that raised its boot ID after its recovery announced it once. Its next boot could then choose a lower
one, and a leader with a stopped clock could count an acknowledgment that a rollback had removed.

**Fix.** The replica takes no append and no vote request until four other voters have answered a poll with the new ID. Any five reports to its next boot include one of them.
Four did not suffice against [a copy of the store](copied-node-admitted.md#an-original-that-returns), so the replica now repeats its recovery.

**Cost.** One round trip, only after the wall clock has gone back.

**Test.** `TestI3RaisedBootIDIsUsedOnlyOnceAMajorityKnowsIt`.

## Term gaps

The same review noted that two histories can draw the same term gap, and that a state keeps only 32. Neither was changed or reproduced. A random gap now separates two histories only
after [four rollbacks and a reboot](rollback-timeout-serves-old-value.md), where the write is already lost and a collision costs only the report of that loss.
