# `mc mirror -a` dropped the tags of objects that it copied out of Tyto

## How it was found

While writing [the migration page](../../docs/migration.md), a model copied 23 objects each way between MinIO and Tyto with `mc` and rclone, and compared every header and tag.
`mc` exited with 0 in both directions, but the copies in MinIO had no tags. Between two aliases of MinIO it kept them.

## Cause

The first guess was the listing with `metadata=true`, which has `UserTags`. Both servers returned the same there, and `mc` does not use it for the copy.
`mc --debug` showed a GET with `x-amz-tagging-directive: ACCESS`, an extension of MinIO that returns the tags in the header `x-amz-tagging`. Tyto ignored the directive.

## Fix

GET and HEAD honor it, if the caller may read the object's tags. `test_mc_mirror_keeps_metadata_and_tags` copies from and to a real MinIO.

## Differences that are the clients'

| seen | why Tyto does not change |
|---|---|
| `mc` drops the storage class | It does so between two aliases of MinIO too. |
| rclone drops tags and empty `dir/` objects | It does so in both directions. |
| rclone drops `Content-Encoding` when it updates only the time of an object | It does so on MinIO too. |
| rclone skips `./dot` and `x/../y`, and `rclone check` finds no difference; `mc` stores `/lead` as `lead` | They treat keys as paths. These ran from Tyto to Tyto. The page therefore verifies with a raw listing. |
| Both miss an overwrite of equal size within a second, when Tyto is the source | Tyto's times are whole seconds, and MinIO's are finer. |
