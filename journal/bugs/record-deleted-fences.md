# The long record reported extents that wait for a lost disk

**Found by** a model, in a 30-minute record of 0ddb12e on 20 nodes.

**Symptom.** Three minutes after every object had been deleted, 690 MiB of extent files remained. The checker reported two extents with five copies each.

**Cause.** The checker was wrong. As in b42705b, an extent whose seal missed a disk that has failed [stays for seven days](../../docs/repair.md#sealing),
and that run wiped two zones. The checker recognized such an extent by a fence file at the end of the run.
But a fence is deleted with its replica, so moves, decommissions and further wipes can delete all of them.

**Evidence.** The disks of that run were gone, and its logs do not name the two extents, so their cause is inferred. A run with only zone losses and decommissions
failed in the same way, with a build that logged the rows. Of its 48 remaining extents, 41 were sealed and waited for a failed disk. Most of those had no fence left,
including the reported one. The other seven had at most 16 KiB each.

**Fix.** The checker lists the extent files four times a second. It exempts an extent only if it has been fenced, and its seal may have missed a disk that was
deleted, on a node that was not decommissioned. Before, any lost or failed disk exempted every extent with a fence. It also prints how many bytes are exempt.

The first version exempted an extent with fewer than five files for any disk that was lost within 120 s of its seal, which a reviewer (a model) showed could hide a leak.
A disk without a file now counts only if it existed before the extent, was not lost over 30 s before it, and received no other replica while the extent was open.

**Not changed.** The product. Dead bytes in the extents that were open when a disk was lost still took space for seven days, until [a later fix](lost-disk-keeps-deleted-bytes.md) ended that wait and this exemption.

**Test.** `TestOnlyASealThatMissedALostDiskExemptsAnExtent`. In a further run with logged rows, the checker exempted all 19 waiting extents, and none of the other 10.
