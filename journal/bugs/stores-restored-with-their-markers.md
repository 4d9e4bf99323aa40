# Four stores that return to their markers hide a write

**Found** by a model, by reading, during [another fix](marker-outlives-downgrade.md). It is a [limit](../decisions/undetectable-rollbacks.md).

**Symptom.** All nine stores stop. Eight run with other runtime directories or on other machines, outwait the ninth and commit a write.
Four of them return to their markers, with disks restored to the stop. They and the ninth serve the old value.

**Why no check can find it.** Compare a cluster in which all nine stopped and the same five started again. The disks and markers of those five
are the same in both cases, byte for byte, and the other four are silent in both. The second cluster must serve: that is a restart
with a zone and a journal disk lost. So the first serves too.

| option | verdict |
|---|---|
| Require six intact voters | A restart with a zone and a disk lost would need an operator, and five restored stores would hide the write. |
| Never outwait a voter | The ninth would know the later boots, but five restored stores need no ninth. A reboot of all machines with one dead would need an operator. |
| Let markers expire | A shorter run still passes, and a longer stop needs an operator. |
| Record the inode and change time of the store | A snapshot of the block device restores both. |
| Keep a second marker at a fixed path | Another machine or container does not share it. |

None was built. To avoid the case, delete the markers that a node leaves behind when it moves, or reboot that machine.

**Test.** `TestLimitFourStoresRestoredWithTheirMarkersHideAWrite`.
