package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatDeny takes the actions and the resources without their prefixes, separated by spaces.
func formatDeny(actions, resources, condition string) string {
	return fmt.Sprintf(`"Effect": "Deny", "Principal": "*", "Action": ["s3:%s"], "Resource": ["arn:aws:s3:::%s"], "Condition": {%s}`,
		strings.ReplaceAll(actions, " ", `", "s3:`), strings.ReplaceAll(resources, " ", `", "arn:aws:s3:::`), condition)
}

func formatConditionalDeny(condition string) string { return formatDeny("*", "lake lake/*", condition) }

func TestStatementThatCannotMatchIsRefusedButStillParses(t *testing.T) {
	t.Parallel()
	valid := formatDeny("GetObject", "lake/*", "")
	replace := func(replacements ...string) string { return strings.NewReplacer(replacements...).Replace(valid) }
	for expected, statements := range map[string][]string{
		"applies to no resource": {
			formatDeny("DeleteObject", "lake", ""), formatDeny("DeleteBucket", "lake/*", ""), formatDeny("DeleteObject*", "lake", ""),
			formatDeny("GetObject ListBucket", "lake/*", ""), formatDeny("AbortMultipartUpload", "la?e", ""),
			formatDeny("ListAllMyBuckets", "*", ""), replace("Deny", "Allow", "lake/*", "lake"),
			replace(`"Resource`, `"NotResource`), replace(`"Resource`, `"NotResource`, "lake/*", "*"),
			replace(`"Action`, `"NotAction`, "s3:GetObject", "*"), replace("s3:::lake/*", "kms:us-east-1:1:key/*"),
		},
		"no action of S3": {replace("s3:GetObject", "kms:Decrypt")},
		"neither the bucket nor a key": {
			formatDeny("*", "lake lake/", ""), formatDeny("*", "lake? lake/*", ""), formatDeny("*", "lake/"+strings.Repeat("k", 1025), ""),
		},
		"another account": {
			replace(`"*"`, `{"AWS": "arn:aws:iam::111122223333:user/KEY"}`),
			replace("Deny", "Allow", `"*"`, `{"AWS": ["KEY", "arn:aws:iam:::user/KEY"]}`),
		},
		"excludes every request": {replace("Principal", "NotPrincipal"), replace(`"Principal": "*"`, `"NotPrincipal": {"AWS": ["KEY", "*"]}`)},
		"which no request for": {
			formatDeny("GetObject ListBucket", "lake lake/*", `"StringLike": {"s3:prefix": "secret/*"}`),
			formatDeny("*", "lake/*", `"Null": {"s3:delimiter": "false"}`),
			formatDeny("DeleteObject", "lake/*", `"StringEquals": {"s3:versionid": "null"}`),
			formatDeny("DeleteObject", "lake/*", `"Bool": {"s3:ObjectCreationOperation": "false"}`),
			formatDeny("GetObject", "lake/*", `"StringEquals": {"s3:x-amz-storage-class": "STANDARD_IA"}`),
			formatConditionalDeny(`"StringEquals": {"s3:prefix": "a", "s3:x-amz-acl": "private"}`),
		},
		"never matches": {
			formatConditionalDeny(`"StringEquals": {"aws:userid": "KEY:job-1"}`), formatConditionalDeny(`"StringNotLike": {"aws:userid": "*:job"}`),
			formatConditionalDeny(`"ArnLike": {"aws:PrincipalArn": "arn:aws:iam::000000000000:role/etl"}`),
			formatConditionalDeny(`"ArnLike": {"aws:PrincipalArn": ["arn:*:user/KEY", "arn:aws:iam::*:role/*"]}`),
			formatConditionalDeny(`"ArnEquals": {"aws:PrincipalArn": "arn:aws:sts::000000000000:assumed-role/etl/*"}`),
			formatConditionalDeny(`"StringEquals": {"aws:PrincipalArn": "arn:aws:iam::000000000000:user/*"}`),
			formatConditionalDeny(`"StringEquals": {"aws:PrincipalArn": "KEY"}`),
			formatConditionalDeny(`"StringEquals": {"aws:SecureTransport": "False"}`),
			formatConditionalDeny(`"StringEquals": {"s3:x-amz-acl": ["public-read", "public"]}`),
			formatConditionalDeny(`"StringEquals": {"s3:authType": "QUERY"}`),
			formatConditionalDeny(`"StringLike": {"s3:x-amz-copy-source": "/lake/*"}`),
			formatConditionalDeny(`"StringLike": {"s3:x-amz-copy-source": "arn:aws:s3:::lake/*"}`),
			formatConditionalDeny(`"StringEquals": {"s3:x-amz-copy-source": "lake/key?versionId=null"}`),
			formatConditionalDeny(`"StringEquals": {"s3:versionid": "AaaHbAQitwiL"}`),
			formatConditionalDeny(`"StringEquals": {"s3:x-amz-content-sha256": "unsigned-payload"}`),
		},
		"hold for no request": {
			formatConditionalDeny(`"Null": {"aws:SourceIp": "true"}`), formatConditionalDeny(`"StringNotLike": {"aws:userid": "*"}`),
			formatConditionalDeny(`"Null": {"s3:prefix": "true"}, "StringLike": {"s3:prefix": "a*"}`),
			formatConditionalDeny(`"StringLike": {"s3:prefix": "a/b*"}, "StringNotLike": {"s3:prefix": "a/*"}`),
			formatConditionalDeny(`"NumericLessThan": {"s3:max-keys": 0}`),
			formatConditionalDeny(`"DateGreaterThan": {"aws:CurrentTime": "2030-01-01"}, "DateLessThan": {"aws:CurrentTime": "2029-01-01"}`),
			formatConditionalDeny(`"NotIpAddress": {"aws:SourceIp": ["0.0.0.0/0", "::/0"]}`),
			formatConditionalDeny(`"IpAddress": {"aws:SourceIp": "10.1.0.0/16"}, "NotIpAddress": {"aws:SourceIp": "10.0.0.0/8"}`),
			replace(`"*"`, `{"AWS": "KEY"}`, "{}", `{"StringEquals": {"aws:userid": "OTHER"}}`),
		},
	} {
		for _, statement := range statements {
			_, err := ValidateBucketPolicy([]byte(wrapStatements(statement)), "lake")
			require.ErrorContains(t, err, expected, statement)
			parseLakePolicy(t, statement)
		}
	}
}

func TestStatementThatCanMatchIsAccepted(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{
		formatDeny("*", "lake", ""), formatDeny("*", "lake/*", ""), formatDeny("DeleteObject", "lake lake/*", ""),
		formatDeny("DeleteObject DeleteBucket", "la*", ""), formatDeny("GetObject", "lake?key */key", ""),
		formatDeny("PutBucketObjectLockConfiguration", "lake", ""), formatDeny("RestoreObject ReplicateTags", "lake/${*}", ""),
		strings.Replace(formatDeny("GetObject", "lake/public/* lake/?", ""), "Resource", "NotResource", 1),
		strings.Replace(formatDeny("GetObject", "lake", ""), "Action", "NotAction", 1),
		`"Effect": "Allow", "Principal": "*", "Action": "kms:Decrypt", "Resource": "*"`,
		formatDeny("GetObject ListBucket", "lake lake/*", `"StringNotLike": {"s3:prefix": "public/*"}`),
		formatDeny("DeleteObjectVersion", "lake/*", `"StringEquals": {"s3:versionid": "null"}`),
		formatDeny("PutObject", "lake/*", `"Null": {"s3:if-none-match": "true"}, "Bool": {"s3:ObjectCreationOperation": "true"}`),
		formatConditionalDeny(`"StringNotEquals": {"s3:x-amz-server-side-encryption": ["AES256", "aws:kms"]}`),
		formatConditionalDeny(`"StringLike": {"s3:x-amz-acl": "public*", "s3:x-amz-copy-source": ["lake/secret/*", "*"]}`),
		formatConditionalDeny(`"StringLike": {"s3:prefix": "a/*"}, "StringNotLike": {"s3:prefix": ["a/", "a/?", "a/b*"]}`),
		formatConditionalDeny(`"StringLike": {"s3:prefix": "a*"}, "StringLikeIfExists": {"s3:prefix": "*b"}`),
		formatConditionalDeny(`"Null": {"s3:max-keys": "false", "aws:SourceIp": "false"}`),
		formatConditionalDeny(`"NumericGreaterThan": {"s3:max-keys": 10}, "NumericLessThan": {"s3:max-keys": 12}`),
		formatConditionalDeny(`"DateLessThan": {"aws:CurrentTime": "2020-01-01"}, "Bool": {"aws:SecureTransport": false}`),
		formatConditionalDeny(`"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}, "NotIpAddress": {"aws:SourceIp": "10.0.0.0/9"}`),
		formatConditionalDeny(`"ArnNotLike": {"aws:PrincipalArn": ["arn:aws:iam::*:user/KEY", "*/etl-*"]}`),
		formatConditionalDeny(`"StringEqualsIgnoreCase": {"aws:userid": "Key", "aws:SecureTransport": "False"}`),
	} {
		_, err := ValidateBucketPolicy([]byte(wrapStatements(statement)), "lake")
		require.NoError(t, err, statement)
	}
	condition := fmt.Sprintf(`"StringLike": {"aws:userid": ["ONE", "T*"]}, "ArnNotEquals": {"aws:PrincipalArn": %q}`, FormatKeyARN("TWO"))
	policy, err := ValidateBucketPolicy([]byte(wrapStatements(formatConditionalDeny(condition))), "lake")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"ONE", "TWO"}, policy.ListKeyIDs())
}

func TestDenyOfEitherDeletionProtectsAnUnversionedObject(t *testing.T) {
	t.Parallel()
	requests := []Request{
		{Action: DeleteObject, IsUnversioned: true}, {Action: DeleteObjectVersion, VersionID: NullVersionID},
		{Action: DeleteObject}, {Action: DeleteObjectVersion, VersionID: "0a"},
	}
	for action, expected := range map[string][]bool{
		"DeleteObject":        {false, false, false, true},
		"DeleteObjectVersion": {false, false, true, false},
	} {
		policy := parseLakePolicy(t, formatDeny(action, "lake/*", ""))
		for index, request := range requests {
			request.Bucket, request.Key = "lake", "key"
			require.Equal(t, expected[index], createPrincipal(t).Allows(&request, policy, nil), "%+v under %s", request, action)
		}
	}
}
