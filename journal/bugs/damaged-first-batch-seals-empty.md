# A seal took referenced, damaged batches for a torn write

**Found by** an independent tester of the data path (a model).

**Symptom.** One flipped bit in the first header of each remaining copy of a crashed writer's extent had it sealed at length 0. Its objects got no
further copies, status was healthy, and four disk replacements lost them.

**Cause.** The seal asked the shards only about frames whose header verified, and did not ask at all if two write replicas were short.
The check of a listed file's tail ignored frames with an unknown owner too.

**Fix.** `checkTailReferences` decides for the seal, for a replica that returns and for a listed tail. If a header or key that is within the file
verifies nowhere, the row asks for a reference scan, and the length is not final until that has ended. Extents that an earlier release sealed
too short are lengthened by the check of their tails.

**Cost.** A torn write that leaves a damaged header inside the file, and not just a short file, keeps its extent open and status unhealthy
for one scan of all records.

**Tests.** `TestSealKeepsDamagedBytesThatARecordReferences` (seven of its nine cases failed before),
`TestListedTailWithAnUnknownOwnerLengthensTheExtentOnlyIfItIsReferenced`.
