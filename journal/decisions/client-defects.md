# Defects of clients: which a server can prevent

**Problem.** Seven defects of common clients gave a wrong result or lost files, although each response was correct S3. `test/clients/test_client_defects.py` reproduces them through a proxy.
For each, the question was whether some response that keeps Tyto's guarantees for all other clients would avoid it. Two have one. Both depend on the `User-Agent`, and are in `internal/s3/client_defects.go`.

## deltalake

Its commit is a PUT of `_delta_log/N.json` with `If-None-Match: *`. After a lost response, the retry gets 412 from the first attempt, and the library commits the same actions as N+1.
The request has no [ID](retried-conditional-writes.md): its only other headers are `content-length`, `accept`, `user-agent` and those of the signature.

**Fix.** If such a PUT from `object_store` fails its condition, the gateway reads the key, and answers 200 if the current version has the same size and MD5.
A Delta writer needs exactly this from a success: version N holds its actions. Different commits differ in their bytes, since new data files have UUIDs in their names and the commit has a time in milliseconds.
If two writers did send equal bytes, version N would hold the actions of both.

| Rejected | Reason |
|---|---|
| Equal bytes for every key or client | Two clients that take an empty lock file would both win |
| The signature as the ID | The same, within one second |
| A request ID made from the bytes, in the shard's log of results | The first design. A tool that restores a deleted table would get 200 for commits that are not stored |

## s3fs glob

Without `**`, it lists one directory at a time, and omits a directory whose listing raises `OSError`. s3fs converts every S3 error document into one, whatever its code.
An incomplete response raises an exception of botocore, which is passed on.

**Fix.** For `aiobotocore`, a ListObjectsV2 with a delimiter that fails with a 5xx gets that status and the whole document, but no last chunk. With two zones killed, the real client raised `ConnectionClosedError`.
The cost is that these clients see that exception, as they do for a dead node, instead of the error's code. Doing so for all clients would take `SlowDown` from their backoff.
A 403 stays complete: it is the true answer for a directory without a grant, which a glob omits by design, and a wrong key must get a clear error.

## No server can prevent these

| Defect | Argument |
|---|---|
| `s5cmd sync --delete` takes a failed listing of the source for an empty one | It also does so if the connection is refused, when no server takes part. With a local destination, its deletions reach no server either |
| pyarrow and Polars mix two versions: they take the size from a HEAD, and read ranges without `If-Match` | The ranged GET after an overwrite is, byte for byte, that of a new reader with the same access key, which must get the new version. Pinning a version to a connection fails too, because pools share connections among readers and spread one reader over several nodes |
| Polars keeps the row count of the first version | A trace of the second query shows a HEAD and a GET that return the new size and all new bytes. It then counts its cached file, without a request. No response holds the old count |
| DuckDB appends the retry of a listing to the partial first response | The node that would have to act has died or is cut off, after any number of bytes. Every document with a key has a proper prefix that contains that key. The retry is the same request as a new listing, so it cannot omit the key |
| `s3fs.mv(recursive=True)` copies each prefix as an object, and raises `FileNotFoundError` | The source of that copy does not exist. A success would tell every other client that an absent object had been copied, and a move would then delete on the strength of it. Nothing is lost |
| `s5cmd cp`, `cat_file` of s3fs and rclone mix two versions of a large object (a tester, a model: within 10 downloads of 60 MiB, and 2 of 5 of 260 MiB for rclone) | As for pyarrow. Their requests were not traced, but the sizes fit concurrent ranges without `If-Match` |
| `s5cmd cat` ends with exit code 0 after a connection has closed within the body (3 of 3 runs) | The response has its `Content-Length`, and the node that would have to act may be dead |
| An s3fs `glob` omits a directory whose listing times out (3 of 3 runs) | A paused node sends nothing. s3fs ignores every `OSError`, and botocore's timeouts are subclasses of it |
| `mc` drops the tags of an object over 64 MiB within one alias (3 of 3 runs) | Its multipart copy creates the upload without tags, and does the same within MinIO. S3 defines a part's copy to carry no tags |
| `mc mirror -a` stops at a tag with a non-ASCII letter (3 of 3 runs) | The tag is valid in S3. Omitting it from the response would lose it silently, where the client now fails loudly |

These are [limits](../../docs/guarantees.md#limits-of-clients), with [workarounds](../../docs/clients.md#limits-of-the-clients).

## The late error of a copy

S3 embeds a complete `Error` document in a 200. Tyto closes the connection before its end, so boto3 without retries reports `ConnectionClosedError` instead of 412.
That stays: a client that trusts the status would take the complete document for a success, and delete the source of a move. With default retries, the SDKs end with the right error.
