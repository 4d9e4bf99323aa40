# Review against the specifications

The data-path review checked the specifications from memory. A second model that wrote none of the code
repeated that part with the documents open.

| Document | How it was compared |
|---|---|
| botocore's `service-2.json` for S3 and its `auth.py`, commit `d5523f5a7` | A script listed every header, query parameter and XML element of the 26 operations that `internal/s3` never names. The texts on conditions, ranges, listings and checksums were read. |
| The signer of `aws-sdk-go-v2`, at the version in `go.mod` | Canonical header values. A property test already compares whole signatures. |
| RFC 9112 and RFC 9110, from `httpwg/http-core` | A script extracted the requirements on a server: all of the first, and those of the second on conditions, ranges, `Expect`, `Date` and 405. |
| `fsync(2)`, `open(2)`, `rename(2)` and `fcntl(2)` of man-pages 6.03 | Against `internal/disk` and the log's segments. |
| Pebble's `options.go`, `version_set.go` and `vfs`, at the version in `go.mod` | The options that bear on durability, and where it syncs tables and manifests. |

## Mismatches fixed

| Mismatch | Effect | Test |
|---|---|---|
| botocore signs any run of white space in a header value as one space. The Go SDK, like Tyto, keeps tabs. | A boto3 PUT with a tab in its metadata got `SignatureDoesNotMatch`. Both forms now verify; the second is tried only after a mismatch. | `TestTabInAHeaderMayBeSignedAsASpace` |
| `If-None-Match` must use the weak comparison, and did so only on reads. | A PUT with `If-None-Match: W/"etag"` overwrote that version. | The conditional writes of `internal/object` |
| The authority of an absolute request target must override `Host`. | With `--domain`, a proxy and Tyto could disagree about the bucket. | The request parsing of `internal/httpserver` |
| A 405 must have `Allow`. | None on S3 clients. | `TestMethodNotAllowedListsTheMethods` |

## Differences kept

| Specification | Tyto | Why |
|---|---|---|
| A target that is too long gets 414, and an unknown transfer coding should get 501. | 400 with an S3 error code. | The connection closes either way, and S3 clients act on the code. |
| `Last-Modified` must not be later than `Date`. | It can be, by the skew between two nodes' clocks. | Clamping would give one version several dates. |
| S3 has SHA-512, MD5 and three XXHASH checksums, and `x-amz-expected-bucket-owner`. | Refused, never ignored. | Not built. |
| `x-amz-sdk-checksum-algorithm` without a value is a 400, and DeleteObjects requires a checksum. | Accepted. | A declared checksum is always verified. |
| `upload-id-marker` is compared as text. | Anything but an upload ID is a 400. | Clients pass back what they received. |
| ListBuckets with a prefix has a default page of 10,000. | One page with all. | No client can depend on truncation. |

## Found sound

- fdatasync covers the length of a file but not its name. Extents, log segments, fences and atomic replacements
  all sync the directory. `F_SETFL` can set `O_DIRECT`, and no code takes `O_DIRECT` for durability.
- `open(2)` advises against mixing direct and buffered I/O, which small reads of extents do. Appends never
  overwrite, and a page that is stale after a repair in place fails its checksum.
- An `EINTR` from fdatasync fails that operation and not the disk. An `ENOSPC` from it leaves no dirty extent
  or log page behind, since both are written directly.
- Pebble calls `DisableWAL` untested, and only promises that an `OnlyReadGuaranteedDurable` iterator sees flushed
  state. The log is truncated by that iterator alone. Pebble syncs a manifest with `Sync` and a table with
  `SyncData`, which are the calls that `guardedFS` intercepts for each.
