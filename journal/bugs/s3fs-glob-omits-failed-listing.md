# A glob of s3fs omits directories whose listing fails

**Found by** an independent tester of the clients (a model). Open: only the client can fix it.

**Symptom.** While its node was isolated and answered 503, s3fs 2026.9.0 returned 294 to 299 of 300 files without an exception.

**Cause.** A pattern without `**` lists each directory through fsspec's `_walk`, which takes any `OSError` for an empty directory. s3fs translates every S3 error into an `OSError`.

**Attempt.** A proxy failed one of three directories with `ServiceUnavailable`, `SlowDown`, `InternalError`, `RequestTimeout` and `AccessDenied`. Each gave two files
and no exception, also with `on_error="raise"`. A killed node does cause an exception, but closing connections in place of 503 would hide the reason from
every client, and S3 does not do it. The server is unchanged.

**Workaround.** A pattern with `**`, like `find` without `maxdepth`, uses one flat listing, and raises if that fails.

**Test.** `test_s3fs_glob_with_failed_listing` starts the outage at each request in turn. It is expected to fail without `**`.
