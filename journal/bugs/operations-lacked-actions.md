# Operations needed fewer actions than in S3

**Found by** testers (models), from the API reference and reports about other stores.

**Symptom.** A copy wrote and removed tags under a `Deny` of `s3:PutObjectTagging`. A session with only `s3:PutObject` could test an ETag. An ACL, an ownership and GetObjectAttributes needed no
action of their own. A GET showed the number of tags, and a copy the absence of its source, to a caller who could read neither.

**Cause.** Each operation declared one action, and only tags in a header added another.

**Fix.** `internal/s3/added_actions.go` lists what headers, conditions and copied tags add. Package `object` calls back with each source that it reads, since only then are the tags known.

The sources disagree on `s3:GetObjectTagging` for a copy: the service authorization reference lists only `s3:PutObjectTagging`, and the tester's report cites a rule with both. Both are required,
because a copy would otherwise reveal the tags. A copy with `REPLACE` and no tags to another key needs neither. No row was checked against S3 itself.

The first fix required `s3:PutObjectAcl` for every ACL, as the SDK's comment says. A second tester stored the user guide's policy that demands `bucket-owner-full-control`, which allows only `s3:PutObject`,
and no write succeeded any more. The RDS guide has such a policy too; another edition of the S3 guide lists both actions. The ACL changes nothing here, so that one value needs no `Allow`, and a `Deny` still holds.

**Cost.** Policies with narrow lists of actions may need more of them. Grants permit what they did.

**Tests.** `TestRequestNeedsExactlyTheActionsOfS3`, `TestOnlyADenyRefusesTheACLThatGivesTheOwnerFullControl`, `TestTagCountNeedsThePermissionToReadTags`, `TestAbsentSourceIsReportedOnlyToACallerWhoMayListIt`, `TestEveryFormOfCopyAuthorizesItsSource`.
