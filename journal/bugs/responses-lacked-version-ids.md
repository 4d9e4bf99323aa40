# Responses lacked version IDs, or had headers that clients cannot parse

**Found by** testers (models), from reports about other stores.

**Symptom.**

| Response | Cause | Fix |
|---|---|---|
| A read of an object from before versioning had no `null` | The read did not trust the cached bucket | Every read proves that bucket, as policies already assume |
| A copy of over a second had no version ID or encryption | Its headers left before the commit | The ID is the write ID, which is chosen before the transfer. If the result differs after all, the response ends with an error |
| A change of tags had no version ID | The shard does not report it | A read on each side of the commit shows it. A condition in the command would need a new protocol, and could starve on a hot key |
| Polars refused an object with non-ASCII metadata | The bytes were returned raw | RFC 2047 for user metadata, and percent-encoding for content headers |
| An empty `versionId` read the current version | Only writes refused it | 400 |

**Cause.** See the table.

**Fix.** See the table. A retry of a conditional copy first asks for the call's result, or it would announce another ID in every attempt.

**Cost.** Two more reads for a change of tags under versioning. A read of an unversioned record looks up the cached bucket once more.

**Tests.** `TestFirstRequestAfterAChangeGetsTheAnswerOfTheNewSettings`, `TestCopyAnnouncesItsResultBeforeTheTransfer`, `TestLongCopyWithAnotherVersionThanItsHeaderFails`,
`TestStoredHeadersAreReturnedInASCII`, `TestEmptyVersionIDIsRefusedInReads`.
