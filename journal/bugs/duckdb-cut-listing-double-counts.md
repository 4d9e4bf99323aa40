# DuckDB reads files twice after an interrupted listing

**Found by** an independent tester of the clients (a model). Open: only the client can fix it.

**Symptom.** After a proxy closed one ListObjectsV2 response, 8 of 13 queries over 100 one-row files returned 104 to 187 rows.

**Cause.** `AWSListObjectV2::Request` in httpfs collects the body in one stream, which it does not clear when the HTTP layer retries. DuckDB 1.5.1 then
searches the partial and the complete document for `<Contents>`.

**Attempt.** Tyto sends `Content-Length`, so a proxy tried the other framings, with 12 cuts each in a listing of 20 files:

| Framing | Result |
|---|---|
| `Content-Length` | 8 listings of 22 to 38 files, 4 errors |
| Chunked | The same counts |
| Ended by closing the connection | No retry, and 12 internal errors of the parser. No client could then tell a cut from the end by its framing |

DuckDB sends no `Accept-Encoding`, so a compressed body is no option. The server is unchanged.

**Workaround.** With `SET http_retries = 0`, all 12 cuts give `IOException`. The application then has to repeat a query after any transient error.

**Test.** `test_duckdb_interrupted_listing`, expected to fail with retries.
