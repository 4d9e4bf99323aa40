# An extent that its writer could not close was not repaired

**Found by** an independent tester of the data path (a model).

**Symptom.** After 100 s without a journal majority, an extent stayed open with four copies while status was healthy.

**Cause.** The writer gave up closing the row after 20 attempts. Only it knew the length and that the fifth copy had failed, and repair took the row
for one that a live writer still used.

**Fix.** The writer retries for as long as it runs if the extent has bytes. A limit on the age of open rows in repair was not added: it would compare two wall clocks,
and a leader whose clock is ahead would stop every writer.

**Cost.** One call every 1 to 3 s for each such extent during an outage of the table. No extent can be created then, so their number is bounded.

**Tests.** `TestExtentIsClosedAndRepairedAfterALongOutageOfTheTable`.
