# An extent with a lost block was never freed

**Found by** an independent tester of the data path (a model). A review had predicted the case of a lost, unacknowledged
last batch with over 64 KiB of keys, which [the row cannot describe](../reviews/rare-faults.md).

**Symptom.** After the only object of such an extent was deleted, status kept reporting the lost block in an empty cluster.

**Cause.** An evacuation verified every unit before it asked which frames were live, and a mostly live extent was not evacuated at all.

**Fix.** An extent without an intact replica is always evacuated. After a verification error the worker lists the owners, and reads and moves only live frames.
If an owner is unknown it asks repair for a reference scan, and the extent is deleted when that finds no reference.

**Cost.** While a live frame is damaged, each attempt reads the extent's headers again, about every 40 s. If its header or key is the damage, each also requests a scan of all records.

**Tests.** `TestExtentWithALostUnitIsReclaimedOnlyAfterItsObjectIsDeleted`, whose case `batch` has a last batch that no replica has.
