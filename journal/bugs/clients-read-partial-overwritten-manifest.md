# pyarrow and Polars return a truncated or mixed object during an overwrite

**Found by** an independent tester of the clients (a model). Open: only the clients can fix it.

**Symptom.** While versions of 1,005 and 2,005 bytes alternated every 20 ms, 4 to 13 of 60 reads by pyarrow 24.0.0 or Polars 1.44.2 matched neither.

**Cause.** A proxy traced the requests. pyarrow sends a HEAD, and a GET of `bytes=0-1004`; its `GetObjectRange` sets no condition. Polars sends a HEAD and two ranged GETs, twice.
Neither sends `If-Match` or compares the ETag and the size in `Content-Range`, which show the overwrite. s3fs sends `If-Match` and gets 412.

**Options on the server.** None was built, because each breaks a promise:

| Option | Why not |
|---|---|
| Serve the version of the connection's last HEAD | A GET that starts after an acknowledged write would be stale, and the clients pool their connections |
| Refuse a range after an overwrite | The request equals that of a reader who wants the start of the new version |
| Ignore the range and answer 200 | S3 answers 206, and pyarrow reads into a buffer of the old size |

**Workaround.** A new key for each version, or one GET. The former advice for Polars, `collect().height`, has this defect and was removed.

**Test.** `test_read_during_overwrite`, expected to fail for both clients.
