# DeleteObjects did not report that a removed version `null` was a marker

**Found by** a tester (a model), by reading the code.

**Symptom.** The entry lacked `DeleteMarker`, which DeleteObject reports for the same version.

**Cause.** Only the ID `null` does not show whether it names a marker. DeleteObject read the version first, and DeleteObjects did not.

**Fix.** Both use one function. A batch reads the first such version, which also proves the cached bucket, and reads the others only if the bucket has versioning. The result of a conditional call keeps the marker for its retries.

**Cost.** One read for a batch with `null` IDs, and with versioning one for each such entry, 100 at a time.

**Test.** `TestRemovedNullMarkerIsReportedByBatchesAndRetries`.
