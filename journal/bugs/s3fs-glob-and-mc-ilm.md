# An s3fs `glob` still omitted files, and `mc ilm` got 501

**Found by** a tester (a model), with three scripts.

**Symptom.** A `glob` omitted a directory without an error if its node was cut off, or with `version_aware=True`. `mc ilm rule add` and `ls` failed.

**Cause.** Only the 5xx of a routed ListObjectsV2 was aborted. A node that cannot confirm its keys fails before the routing, and the other mode lists versions. `mc` adds the parameter `withUpdatedAt`.

**Fix.** The abort depends on the raw request: a GET of a bucket with a delimiter. The parameter is accepted and ignored.

**Cost.** None.

**Tests.** `TestFailedDirectoryListingOfS3fsIsAborted`, `TestListingOfS3fsIsAbortedBeforeItsAuthentication`, `TestLifecycleRequestOfMcIsAccepted`.
