package s3

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func newTaggedStore() *recordingStore {
	return &recordingStore{get: object.GetOutput{Info: object.Info{Tags: createPairs("owner", "hr")}}}
}

func isDenied(response testResponse) bool {
	return response.status == http.StatusForbidden || strings.Contains(response.body, "AccessDenied")
}

func formatDeletion(content string) testRequest {
	return testRequest{line: "POST /lake?delete", body: "<Delete><Object><Key>data/key</Key>" + content + "</Object></Delete>"}
}

func TestRequestNeedsExactlyTheActionsOfS3(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: newTaggedStore()})
	put, copyObject, deletion := validRequests["PutObject"], validRequests["CopyObject"], validRequests["DeleteObject"]
	copyFrom := func(source string, headers ...string) testRequest {
		return testRequest{line: "PUT /lake/data/key", headers: append(headers, "x-amz-copy-source: lake/data/"+source)}
	}
	for expected, requests := range map[string][]testRequest{
		"PutObject": {put.withHeaders("if-none-match: *"), validRequests["UploadPart"].withHeaders("x-amz-acl: private")},
		"PutObject PutObjectAcl": {
			put.withHeaders("x-amz-acl: private"), put.withHeaders("x-amz-grant-full-control: id=tyto"),
			validRequests["CreateMultipartUpload"].withHeaders("x-amz-acl: bucket-owner-read"),
		},
		"PutObject GetObject": {
			put.withHeaders("if-match: 0"), put.withHeaders("if-none-match: 0"), validRequests["CompleteMultipartUpload"].withHeaders("if-match: 0"),
			copyObject.withHeaders("x-amz-tagging-directive: REPLACE"), validRequests["UploadPartCopy"],
		},
		"PutObject GetObject GetObjectTagging PutObjectTagging":               {copyObject},
		"PutObject GetObjectVersion GetObjectVersionTagging PutObjectTagging": {copyFrom("key?versionId=null")},
		"PutObject GetObject PutObjectTagging":                                {copyFrom("key", "x-amz-tagging-directive: REPLACE")},

		"DeleteObject":           {deletion.withHeaders("if-match: *"), formatDeletion("<ETag>*</ETag>")},
		"DeleteObject GetObject": {deletion.withHeaders("if-match: 0"), formatDeletion("<ETag>0</ETag>")},
		"DeleteObject BypassGovernanceRetention": {
			deletion.withHeaders(bypassRetentionHeader + ": true"), formatDeletion("").withHeaders(bypassRetentionHeader + ": true"),
		},
		"GetObjectVersion GetObjectVersionAttributes": {
			{line: "GET /lake/data/key?attributes&versionId=null", headers: []string{"x-amz-object-attributes: ETag"}},
		},
		"CreateBucket":                            {validRequests["CreateBucket"].withHeaders("x-amz-acl: private")},
		"CreateBucket PutBucketAcl":               {validRequests["CreateBucket"].withHeaders("x-amz-grant-full-control: id=tyto")},
		"CreateBucket PutBucketOwnershipControls": {validRequests["CreateBucket"].withHeaders(ownershipHeader + ": ObjectWriter")},
	} {
		actions := strings.Fields(expected)
		for _, omittedAction := range append(actions, "") {
			allowed := slices.DeleteFunc(append([]string{"GetBucketLocation"}, actions...), func(name string) bool { return name == omittedAction })
			session := server.createSession(time.Hour, formatStatement("Allow", strings.Join(allowed, " "), "lake lake/*", ""))
			for _, request := range requests {
				actual := server.send(request.withSession(session))
				require.Equal(t, omittedAction != "", isDenied(actual), "%+v without %q", request, omittedAction)
				require.True(t, omittedAction != "" || actual.status < http.StatusBadRequest, "%+v: %s", request, actual.body)
			}
		}
	}
	copyObject.key = server.createKey("read-put:lake")
	require.Equal(t, http.StatusOK, server.send(copyObject.withHeaders("x-amz-acl: private", "if-match: 0")).status)
}

func TestOnlyADenyRefusesTheACLThatGivesTheOwnerFullControl(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: newTaggedStore()})
	allow := formatStatement("Allow", "PutObject", "lake/*", `"StringEquals": {"s3:x-amz-acl": "bucket-owner-full-control"}`)
	deny := formatStatement("Deny", "PutObjectAcl", "lake/*", "")
	put := validRequests["PutObject"].withHeaders("x-amz-acl: bucket-owner-full-control")
	require.Equal(t, http.StatusOK, server.send(put.withSession(server.createSession(time.Hour, allow))).status)
	require.True(t, isDenied(server.send(put.withSession(server.createSession(time.Hour, allow, deny)))))

	put.key = server.createKey("read:other")
	server.putPolicy(allow)
	require.Equal(t, http.StatusOK, server.send(put).status)
	server.putPolicy(allow, deny)
	require.True(t, isDenied(server.send(put)))
}

func TestTagCountNeedsThePermissionToReadTags(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: newTaggedStore()})
	for actions, expected := range map[string]string{"GetObject": "", "GetObject GetObjectTagging": "1"} {
		session := server.createSession(time.Hour, formatStatement("Allow", actions, "lake/*", ""))
		require.Equal(t, expected, server.send(validRequests["GetObject"].withSession(session)).header.Get("x-amz-tagging-count"))
	}
}

func TestAbsentSourceIsReportedOnlyToACallerWhoMayListIt(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{err: object.ErrNoSuchKey.WithField("Key", "data/source")}})
	for actions, expected := range map[string]string{"*Object": "AccessDenied", "*Object ListBucket": "NoSuchKey"} {
		session := server.createSession(time.Hour, formatStatement("Allow", actions, "lake lake/*", ""))
		for _, name := range []string{"CopyObject", "UploadPartCopy"} {
			require.Equal(t, expected, server.send(validRequests[name].withSession(session)).code, name)
		}
	}
}

func TestNoFormOfARequestEscapesADeny(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	put, deletion, creation := validRequests["PutObject"], validRequests["DeleteObject"], validRequests["CreateMultipartUpload"]
	for _, test := range []struct {
		action, condition string
		denied, allowed   []testRequest
	}{
		{
			"PutObject", `"Null": {"s3:if-match": "true"}`,
			[]testRequest{put, put.withHeaders("if-match: *"), put.withHeaders("if-match: 0, *")}, []testRequest{put.withHeaders("if-match: 0")},
		},
		{
			"DeleteObject", `"Null": {"s3:if-match": "true"}`,
			[]testRequest{deletion, formatDeletion(""), formatDeletion("<VersionId>null</VersionId>"), {line: "DELETE /lake/key?versionId=null"}},
			[]testRequest{deletion.withHeaders("if-match: *"), formatDeletion("<ETag>0</ETag>")},
		},
		{"DeleteObjectVersion", "", []testRequest{deletion, formatDeletion("")}, nil},
		{
			"GetObject", `"Null": {"s3:x-amz-server-side-encryption-customer-algorithm": "true"}`,
			[]testRequest{validRequests["CopyObject"], validRequests["UploadPartCopy"]}, []testRequest{validRequests["UploadPart"]},
		},
		{
			"PutObject", `"Null": {"s3:x-amz-server-side-encryption": "true"}, "Bool": {"s3:ObjectCreationOperation": "true"}`,
			[]testRequest{put, creation},
			[]testRequest{creation.withHeaders(encryptionHeader + ": AES256"), validRequests["CompleteMultipartUpload"]},
		},
	} {
		server.putPolicy(formatStatement("Deny", test.action, "lake/*", test.condition))
		for index, request := range slices.Concat(test.denied, test.allowed) {
			require.Equal(t, index < len(test.denied), isDenied(server.send(request)), "%s: %+v", test.condition, request)
		}
	}
	for _, statement := range []string{
		formatStatement("Deny", "DeleteObject", "lake", ""), formatStatement("Deny", "*", "lake/*", `"StringEquals": {"aws:userid": "absent"}`),
	} {
		require.Equal(t, "MalformedPolicy", server.send(testRequest{line: "PUT /lake?policy", body: formatPolicy(statement)}).code)
	}
}
