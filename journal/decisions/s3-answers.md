# Error fields, listed times and probes

## Problem

Three answers differed from S3 in ways that break clients. Each has a case in `test/clients` that fails on the release.

- The AWS CRT starts a download with a ranged GET, and recognizes an empty object only by `ActualObjectSize` in the 416.
- Listings had milliseconds and `Last-Modified` had none, so `aws s3 sync --exact-timestamps` downloaded the files again.
- Reads of a bucket's policy, lifecycle or ACL, and `x-amz-expected-bucket-owner`, got 501.

A wrong guess: the first CRT test used the AWS CLI with `preferred_transfer_client = crt`, and passed on the release. The CLI does not use
the CRT's defaults; for example, it turns on checksum validation. The test that reproduces the fault calls `awscrt` directly.

## Decisions

[bucket-settings.md](bucket-settings.md) later made some probes into stored settings, and accepted the requests that change nothing.

- **Field names** follow LocalStack's S3 API model and the S3 responses quoted in versitygw's bug reports. Those of `IncompleteBody`,
  `MetadataTooLarge`, `MaxMessageLengthExceeded` and `RequestHeaderSectionTooLarge`, and the root elements of the probes, were not checked
  against a source. Nothing was compared with a live S3 endpoint.
- **Errors repeat input**, so characters that XML 1.0 forbids become `?`. `CanonicalRequest` is omitted above 4 KiB, because an
  unauthenticated client could otherwise cause a response many times the size of its request.
- **A `partNumber` beyond the last part** stays `400 InvalidPart`, with the fields of S3's `416 InvalidPartNumber`.
- **Probes are a table** of selectors and fixed answers. Only GET is routed to it, so setting or deleting a configuration is still 501.
  Encryption and the public access block are reported absent, although new S3 buckets have both: Tyto does not encrypt.
- **The expected owner is compared** with the one owner's ID. Accepting any value would silently ignore a guard that the client asked for.
