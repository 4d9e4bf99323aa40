# A stored `Deny` denied nothing

**Found by** a tester (a model), from reports about other stores. Reading the evaluator gave the further cases.

**Symptom.** `s3:DeleteObject` on `arn:aws:s3:::lake`, a condition on a role or on a session's `UserId`, and a principal of another account were all stored. The first three denied
nothing, and the last named a local key. `If-Match: *` satisfied a policy that requires conditional writes, and no DeleteObjects satisfied one that requires conditional deletes.

**Cause.** The parser checked each element alone. The evaluator had gaps of its own: `?versionId=null` escaped a `Deny` of `s3:DeleteObject`; the source of UploadPartCopy counted as
checked earlier; and a `Deny` on both an encryption header and `s3:ObjectCreationOperation` matched no request of a multipart upload.

**Fix.** PutBucketPolicy validates whole statements, and the evaluator closes those gaps. [The decision](../decisions/policy-validation.md) has the options.

**Cost.** Some policies that 0.4 accepted are refused when they are stored again.

**Tests.** Those of `internal/access/validation_test.go`, `TestNoFormOfARequestEscapesADeny`.
