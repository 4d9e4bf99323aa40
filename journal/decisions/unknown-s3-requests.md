# Refusing the S3 requests that are not built

## Problem

S3 selects operations and features by query parameters and headers, and adds new ones every year. A
router that falls through to the method's default is destructive: `PUT /bucket/key?retention` overwrites
the object with the XML, `PUT /bucket/key?renameObject` empties it, and `DELETE /bucket?lifecycle` deletes
the bucket. An ignored header is a false promise: encryption, a public ACL, `x-amz-write-offset-bytes`.

## Options

1. **List what is not supported.** Compatible with every client, but wrong as soon as S3 adds a feature.
2. **List what is supported** (chosen). Each operation names its query parameters, and one function names
   the known `x-amz-*` headers. The risk is refusing something harmless that a real client sends.

That risk did not materialize: with the first version of the lists, boto3, the AWS CLI, pyarrow,
deltalake, pyiceberg, DuckDB, Polars, s3fs, rclone and s5cmd passed their tests. No Java client was tried.

## What it costs

240 of the 251 selected ceph/s3-tests cases pass. Seven of the other eleven fail only because their setup
sends `x-amz-acl: public-read`; a build that accepts the header passes all seven. The header stays refused,
because a user who sets it expects anonymous reads to work.

## Mistakes found by rereading, not by the suites

- The suite expects `Prefix` unencoded in a version 1 listing, because botocore does not decode it. The
  first version therefore never encoded it. A client that does decode it, and takes the next page's prefix
  from it, would turn `a+b/` into `a b/`. It is now encoded only when decoding would change it.
- `SignedHeaders` could name one header thousands of times, and each mention copied the value into the
  canonical request before the signature was known to be valid. Names must now be distinct and sorted.
- A checksum trailer that `x-amz-trailer` did not declare was parsed and then ignored.
