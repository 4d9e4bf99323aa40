# Refusing statements that cannot match

**Problem.** Testers stored four kinds of `Deny` that [never matched](../bugs/deny-that-never-matches.md). A rule for each would have left the rest, so each element of a statement
is now asked whether some request can satisfy it.

| Element | Method |
|---|---|
| Resource | A pattern is run as an automaton over `BUCKET/`, and must be able to accept one more character. The same function checks `aws:PrincipalArn` against the syntax of key IDs |
| Action | Each name must cover one action that fits a resource and has the condition keys that the statement needs. Checking the statement as a whole would accept `GetObject` beside `ListBucket` under `s3:prefix` |
| Values | A key with few values has a list of them. IDs, versions, hashes and sources have a syntax |
| Conditions on one key | A search for a value that satisfies all, among samples at each bound. It is exact for numbers, dates, networks and listed values. Two wildcard conditions on one key are accepted unchecked, since the samples can miss their intersection |

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where | PutBucketPolicy | The parser: a stored text that stops parsing denies everything. AssumeRole: S3 does not check there, and catalogs generate those policies |
| Roles and session names | Refuse them as values | Matching them. The caller of AssumeRole chooses both, so the `Deny` would look enforced and stop nobody |
| An `Allow` that cannot match | Refuse a wrong resource, principal or value | Refusing its conditions too. They open nothing, and would block migrated policies |
| A `Deny` of a feature that is not built, or with a past date | Accept | Refusing it: nothing escapes it, and a policy that was valid yesterday could not be stored again |
| `If-Match: *` in a write | Holds in a `Deny`, fails in an `Allow` | Counting it as absent, as `If-None-Match` with an ETag was. That escapes a `Deny` of conditional writes |

The SDK's comment on DeleteObject showed a hole that no tester had reported: a `Deny` of either action for deletes protects an unversioned object in S3, while here `?versionId=null` escaped one.

## What remains

A stored policy is not validated until it is stored again. The stricter evaluation applies to it at once: four of a tester's five policies of 0.4 refused some request that they had allowed. A `Deny` that needs both a setting of an upload and a header of a later request, such as `s3:x-amz-copy-source`, matches
no request of a multipart upload. The time of a validation was not measured; it is quadratic in the values of one key, within 20 KiB.
