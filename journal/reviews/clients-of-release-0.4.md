# Clients, connectors and S3 semantics at 8b3806e7

Model-written. No run lost an object's bytes, and no response of the server had wrong bytes or a wrong listing. Each find showed in 3 of 3 runs, and was absent in 2 of 2 controls.

| Find | Effect | Fix in |
|---|---|---|
| `s3fs-glob-omits-files-on-isolated-node` | With default settings, a glob omits a directory without an error (T7) | The server |
| `version-aware-s3fs-glob-omits-files` | The same for any 5xx, with `version_aware=True` (T7) | The server |
| `s3fs-glob-omits-files-on-paused-node` | The same after a timeout | The manual; a client's defect |
| `s5cmd-and-s3fs-mix-two-versions` | K88 also in s5cmd, s3fs and rclone | The manual; clients' defects |
| `s5cmd-cat-truncates-after-closed-connection` | Partial bytes with exit code 0 | The manual; a client's defect |
| `mc-drops-tags-of-large-objects` | Tags are lost above 64 MiB, with exit code 0 (U6) | The manual; a client's defect |
| `mc-mirror-stops-at-non-ascii-tag` | Every pass ends at that object, with exit code 1 (U6) | The manual |
| `mc-ilm-is-refused` | 501 for `mc ilm rule add`, `ls` and `export` | The server |

## Tried, nothing wrong

| Test | Checked |
|---|---|
| Read `internal/s3`, `object`, `metadata/state`, `lifecycle`, `restore`, `usage`, and most of `metadata/client`, `access`, `httpserver` and `sigv4` | No way to lose a version, a segment row or a listed key |
| 2,063 random steps against an exact model, through nine nodes over HTTPS, without faults | SSE-S3, SSE-C, defaults, three versioning states, five checksums, part copies, gaps, repeated completions, self-copies, tags, ranges, `partNumber`, paged listings |
| An SSE-S3 upload of 330 MiB with a part of 320 MiB, written between dead bytes, then versioned and self-copied, with `--encode-after 20s` and no faults | 5,397 ranges at the bounds of parts, segments and layout windows, and one whole GET. It was not confirmed that its own extents moved |
| A connection that closes within a download or a listing, once for each of 26 commands of eight clients | All but `s5cmd cat` gave the right result or an error |
| 23 unusual keys and 9 kinds of headers, through `mc mirror -a` within one alias and `rclone sync -M` | Bytes were equal. For the exceptions, see below |
| `mc` with `undo`, `rm --non-current`, `find --tags`, `encrypt` and `rb --force`; `mirror --remove` with a failed source | Right results; no deletion in the target |

No load with concurrent writers and node faults was recorded; the faults above were single and aimed.

## Seen, without a script

- `mc mirror -a` exits with 0 and copies nothing if a connection closes within the source's listing. `sse-c-object-ends-mirror-with-exit-0` has that defect too, and its server fix does not cover this trigger.
- boto3 cannot parse the response of CreateMultipartUpload for a key with U+0001, and reports a 500. By the code, such a key also makes a whole DeleteObjects malformed. Not compared with Amazon S3.
- `mc` between two aliases and rclone both drop `Expires`. rclone, and `mc` within one alias, drop user metadata named `content-type`, and turn `cache-control` into the header.
- rclone cannot copy a key with U+201B, and says so. At 2 KiB of user metadata, its copy and that of `mc` within one alias fail, because both add entries.
- DuckDB with `force_download=true` failed to parse a CSV file after a closed connection. It may append the retry, as for listings; a cut at a line's end might duplicate rows.

## Not tried; from the code

- **DeleteObjects of large objects from before versioning.** After 20,000 copied layout rows in an entry (`maxCopiedLayoutRows`), the other keys get `STATUS_OVERLOADED`, and the request 503.
  With 128 parts in each object, an attempt deletes about 157 of 1,000 keys, so default retries end first, and each retry adds another marker to the earlier keys. It needs 100 GiB of parts.
- `bucketCache.set` does not compare generations, so a delayed read of the root shard can store an older bucket. Shards refuse it, and no wrong answer was found by reading.
- The log of server errors is limited to 5 lines a second, although S17 says that each 5xx is logged with its request ID.
- A DeleteObjects entry with `Size` or `LastModifiedTime` gets the code `NotImplemented`, although C11 allows only 4xx codes for a key.
- The mixed versions of rclone in a copy between two stores, and whether the backup's next pass repairs them.
- From the earlier leads: the scan of deleted rows in a change of settings, a key above the split size, stale usage reports, `CheckedEarlier` for a part copy's source, gateway-only nodes.
