# `s5cmd sync --delete` empties its destination after a failed listing

**Found by** an independent tester of the clients (a model). Open: only the client can fix it.

**Symptom.** After its key expired or its node was killed, s5cmd 2.3.0 deleted all 20 files of a local mirror and exited with 0.

**Cause.** In `command/sync.go`, a listing error closes the channel of source objects, which then compares as empty. `shouldStopSync` cancels the run only for
`AccessDenied`, `NoSuchBucket` or `--exit-on-error`. Even then the cancellation races with the deletions, as [s5cmd's issue 695](https://github.com/peak/s5cmd/issues/695) reports.

**Attempt.** Tyto answers `InvalidAccessKeyId` for an expired key, so a proxy tried other codes. The cells give the files left of 20 and the exit status, which were equal in all runs.

| Answer to the listing | At once (60 runs) | After 100 ms (10 runs) |
|---|---|---|
| `InvalidAccessKeyId`, `ExpiredToken` or `ServiceUnavailable` | 0, status 0 | 0, status 0 |
| `AccessDenied` | 20, status 1 | 0, status 1 |
| Any of them, with `--exit-on-error` | 20, status 1 | 0, status 1 |

No code prevents the loss, and a stopped node sends none, so the server is unchanged. `--exit-on-error` is no workaround either. It also failed 10 of 10 first
syncs into an empty directory, which s5cmd reports as a listing error.

**Workaround.** `aws s3 sync --delete` and `rclone sync` fail and keep the files.

**Tests.** `test_s5cmd_sync_with_failed_listing` (expected to fail), `test_aws_cli_and_rclone_sync_with_failed_listing`.
