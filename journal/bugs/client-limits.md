# Three finds whose cause is in a client

An independent tester of the clients (a model) found them. Each response of Tyto was correct, so [the clients' page](../../docs/clients.md#limits-of-the-clients) names them and the server is unchanged.

| Find | Counts | Why the server cannot prevent it |
|---|---|---|
| deltalake commits an append twice after a 503 | 12 of 12 tables; 0 of 6 with `app_transactions` | Its retry carries nothing that ties it to the first attempt. Accepting `If-None-Match: *` for equal bytes would let two writers win one lock file |
| Polars keeps an overwritten CSV object's row count | 3 of 3 runs | It opens its file cache without comparing the ETag |
| DuckDB and pyarrow get 403 under a grant for a prefix | 2 of 2 runs | They ask about keys outside the prefix, and an answer would reveal those |

A trace shows that Polars receives the new ETag and the new bytes, and still returns the old count.

**Tests.** `test_deltalake_commit_with_lost_response` and `test_polars_count_after_overwrite` are expected to fail without the workarounds.
