# One SSE-C object failed a listing with metadata, and ended `mc mirror` with exit code 0

**Found by** a tester (a model).

**Symptom.** ListObjectsV2 with `metadata=true` got 400 for a page with an SSE-C object. `mc mirror -a` then copied nothing from that page on, and exited with 0.

**Cause.** The listing reads each record by `HeadObject`, which asks for the customer's key. ListObjectVersions reads the records itself, and was not affected.

**Fix.** The listing skips that check, as the reads of tags do. It shows the headers and tags, which are not encrypted, and no checksum. The other internal callers of `HeadObject` already skipped it.
`mc` still exits with 0 after any other failed listing, so the procedures of docs/migration.md end with a comparison that does not use it.

**Cost.** None.

**Test.** `TestListingWithMetadataNeedsNoKey`.
