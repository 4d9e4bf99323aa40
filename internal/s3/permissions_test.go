package s3

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// listAllowedOperations returns the names of the validRequests that are not denied.
func (s *testServer) listAllowedOperations(store *recordingStore, prepare func(testRequest) testRequest) (names []string) {
	for name, request := range validRequests {
		actual := s.send(prepare(request))
		if calls := store.takeCalls(); actual.status == http.StatusForbidden || strings.Contains(actual.body, "AccessDenied") {
			// A denied read may test whether the key exists.
			require.True(s.t, len(calls) == 0 || name == "GetObject" || name == "GetObjectAttributes", name)
		} else {
			names = append(names, name)
		}
	}
	return names
}

func TestEachActionAllowsAndDeniesOnlyItsOperations(t *testing.T) {
	t.Parallel()
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	upload := []string{"PutObject", "CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload"}
	copies := []string{"CopyObject", "UploadPartCopy"}
	for _, test := range []struct {
		action   string
		expected []string
		// alsoNeeding have another action too.
		alsoNeeding []string
	}{
		{"GetObject", []string{"GetObject"}, append([]string{"GetObjectAttributes"}, copies...)},
		{"GetObjectAttributes", nil, []string{"GetObjectAttributes"}},
		{"GetObject GetObjectAttributes", []string{"GetObject", "GetObjectAttributes"}, copies},
		{"GetObjectVersion", []string{"HeadObject"}, nil},
		{"PutObject", upload, copies},
		{"DeleteObject", []string{"DeleteObject", "DeleteObjects"}, nil},
		{"*Tagging", []string{"GetObjectTagging", "PutObjectTagging", "DeleteObjectTagging", "GetBucketTagging", "PutBucketTagging", "DeleteBucketTagging"}, nil},
		{"*Resource", []string{"ListTagsForResource", "TagResource", "UntagResource"}, nil},
		{"PutBucketCORS", []string{"PutBucketCors", "DeleteBucketCors"}, nil},
		{"PutBucketPublicAccessBlock", []string{"PutPublicAccessBlock", "DeletePublicAccessBlock"}, nil},
		{"ListBucket", []string{"ListObjects", "ListObjectsV2", "HeadBucket"}, nil},
		{"*Multipart*", []string{"AbortMultipartUpload", "ListParts", "ListMultipartUploads"}, nil},
	} {
		server.policies.text.Store(nil)
		session := server.createSession(time.Hour, formatStatement("Allow", test.action, "lake lake/data/*", ""))
		for _, isPresigned := range []bool{false, true} {
			require.ElementsMatch(t, test.expected, server.listAllowedOperations(store, func(request testRequest) testRequest {
				request.isPresigned = isPresigned
				return request.withSession(session)
			}), test.action)
		}
		server.putPolicy(formatStatement("Deny", test.action, "lake lake/data/*", ""))
		allowed := server.listAllowedOperations(store, func(request testRequest) testRequest { return request })
		for name := range validRequests {
			require.Equal(t, !slices.Contains(slices.Concat(test.expected, test.alsoNeeding), name), slices.Contains(allowed, name), "%s under %s", name, test.action)
		}
	}
}

func TestReadPutGrantCannotRemoveAnything(t *testing.T) {
	t.Parallel()
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	key := server.createKey("read-put:lake")
	allowed := server.listAllowedOperations(store, func(request testRequest) testRequest {
		request.key = key
		return request
	})
	allowed = slices.DeleteFunc(allowed, func(name string) bool {
		return strings.HasPrefix(validRequests[name].line, "GET ") || strings.HasPrefix(validRequests[name].line, "HEAD ")
	})
	require.ElementsMatch(t, strings.Fields(`PutObject CopyObject PutObjectAcl CreateBucket
		CreateMultipartUpload UploadPart UploadPartCopy CompleteMultipartUpload AbortMultipartUpload`), allowed)
	for line, expected := range map[string]int{"PUT /lake/new": http.StatusOK, "PUT /lake?policy": http.StatusForbidden, "DELETE /lake?policy": http.StatusForbidden} {
		require.Equal(t, expected, server.send(testRequest{line: line, key: key, headers: []string{"x-amz-tagging: a=b"}}).status, line)
	}
}

func TestConditionsSeeWhatTheOperationUses(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	put, copyObject := validRequests["PutObject"], testRequest{line: "PUT /lake/key"}
	presignedPut := testRequest{line: "PUT /lake/key?x-amz-acl=private", isPresigned: true}
	for _, test := range []struct {
		action, condition string
		denied, allowed   []testRequest
	}{
		{"*", `"Bool": {"aws:SecureTransport": "false"}, "IpAddress": {"aws:SourceIp": "127.0.0.0/8"}`, []testRequest{put}, nil},
		{"*", `"NotIpAddress": {"aws:SourceIp": "127.0.0.1"}`, nil, []testRequest{put.withHeaders("x-forwarded-for: 10.0.0.1")}},
		{"*", `"StringEquals": {"s3:authType": "REST-QUERY-STRING"}`, []testRequest{presignedPut}, []testRequest{put}},
		{"PutObjectTagging", "", []testRequest{put.withHeaders("x-amz-tagging: a=b"), validRequests["CreateMultipartUpload"].withHeaders("x-amz-tagging: a=b")}, []testRequest{put}},
		{
			"PutObject", `"StringNotEquals": {"s3:x-amz-acl": "private"}`,
			[]testRequest{put, put.withHeaders("x-amz-acl: private", "x-amz-acl: bucket-owner-read"), validRequests["CreateMultipartUpload"]},
			[]testRequest{put.withHeaders("x-amz-acl: private"), presignedPut, validRequests["UploadPart"], validRequests["CompleteMultipartUpload"]},
		},
		{
			"PutObject", `"Null": {"s3:if-none-match": "true"}, "Bool": {"s3:ObjectCreationOperation": "true"}`,
			[]testRequest{put, put.withHeaders(`if-none-match: "0"`), validRequests["CopyObject"], validRequests["CompleteMultipartUpload"]},
			[]testRequest{put.withHeaders("if-none-match: *"), validRequests["CreateMultipartUpload"], validRequests["UploadPart"]},
		},
		{
			"PutObject", `"StringLike": {"s3:x-amz-copy-source": "other/secret"}`,
			[]testRequest{copyObject.withHeaders("x-amz-copy-source: /other%2Fsecre%74?versionId=null")},
			[]testRequest{copyObject.withHeaders("x-amz-copy-source: other/public")},
		},
		{
			"ListBucket", `"StringNotLikeIfExists": {"s3:prefix": "data/*"}`,
			[]testRequest{{line: "GET /lake"}, {line: "GET /lake?prefix=data"}}, []testRequest{{line: "GET /lake?prefix=data/"}},
		},
	} {
		server.putPolicy(formatStatement("Deny", test.action, "lake lake/*", test.condition))
		for _, request := range test.denied {
			require.Equal(t, "AccessDenied", server.send(request).code, "%s: %+v", test.condition, request)
		}
		readCount := server.policies.readCount.Load()
		for _, request := range test.allowed {
			require.Equal(t, http.StatusOK, server.send(request).status, "%s: %+v", test.condition, request)
		}
		require.Equal(t, readCount, server.policies.readCount.Load(), "an allowed request needs no read of the policy")
	}
}

func TestListingAndAbsenceRevealNoMoreThanThePolicyAllows(t *testing.T) {
	t.Parallel()
	store := &recordingStore{}
	for _, key := range []string{"data/a", "secret/b"} {
		store.list.Objects = append(store.list.Objects, object.ListEntry{Key: key, Metadata: &object.ListedMetadata{Tags: createPairs("of", key)}})
	}
	server := startServer(t, Config{Objects: store})
	session := server.createSession(time.Hour, formatStatement("Allow", "ListBucket", "lake", ""), formatStatement("Allow", "GetObject*", "lake/data/*", ""))
	actual := server.send(testRequest{line: "GET /lake?list-type=2&metadata=true"}.withSession(session))
	require.Contains(t, actual.body, "of=data/a")
	require.Contains(t, actual.body, "<Key>secret/b")
	require.NotContains(t, actual.body, "of=secret/b")

	require.Equal(t, "AccessDenied", server.send(testRequest{line: "GET /lake/secret/b"}.withSession(session)).code)

	server = startServer(t, Config{Objects: &recordingStore{err: object.ErrNoSuchKey}})
	session = server.createSession(time.Hour, formatStatement("Allow", "GetObject", "lake/*/*", ""),
		formatStatement("Allow", "ListBucket", "lake", `"StringLike": {"s3:prefix": ["data", "data/*"]}`))
	for key, expected := range map[string]string{"data": "NoSuchKey", "data/a": "NoSuchKey", "other": "AccessDenied", "other/a": "AccessDenied"} {
		require.Equal(t, expected, server.send(testRequest{line: "GET /lake/" + key}.withSession(session)).code, key)
	}
}

func TestBucketPolicyIsStoredVerbatimUnlessItIsInvalid(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	statement := strings.Replace(formatStatement("Deny", "DeleteObject", "lake/*", ""), `"*"`, `{"AWS": "unrestricted"}`, 1)
	server.putPolicy(statement)
	for _, invalid := range []string{"", formatPolicy(strings.Replace(statement, "unrestricted", "misspelled", 1))} {
		require.Equal(t, "MalformedPolicy", server.send(testRequest{line: "PUT /lake?policy", body: invalid}).code)
	}
	require.Equal(t, formatPolicy(statement), server.send(testRequest{line: "GET /lake?policy"}).body)
	require.Equal(t, "false", getXMLText(server.send(testRequest{line: "GET /lake?policyStatus"}).body, "IsPublic"))

	server.policies.text.Store(new("a policy of a later version"))
	require.Equal(t, "AccessDenied", server.send(validRequests["GetObject"]).code)
	require.Equal(t, http.StatusNoContent, server.send(testRequest{line: "DELETE /lake?policy"}).status)
	require.Equal(t, "NoSuchBucketPolicy", server.send(testRequest{line: "GET /lake?policy"}).code)
}

func TestAuditLogHasChangesAndRefusalsAndOptionallyReads(t *testing.T) {
	t.Parallel()
	for _, includesReads := range []bool{false, true} {
		var output bytes.Buffer
		log := audit.NewLog(&output, includesReads)
		server := startServer(t, Config{Objects: &recordingStore{}, Audit: log})
		session := server.createSession(time.Hour, formatStatement("Allow", "*Object", "lake/data/*", ""))
		expected := map[string][]string{}
		for _, test := range []struct {
			request testRequest
			lines   []string
		}{
			{validRequests["GetObject"], []string{"unrestricted GetObject lake data/key 200"}},
			{validRequests["CopyObject"], []string{"unrestricted CopyObject lake data/key /lake/data/source 200"}},
			{testRequest{line: "GET /lake/secret"}.withSession(session), []string{"unrestricted job GetObject lake secret 403 AccessDenied"}},
			{testRequest{line: "DELETE /lake/a", key: &topology.AccessKey{Id: "unrestricted", Secret: "wrong"}}, []string{"claimed:unrestricted DELETE lake a 403 SignatureDoesNotMatch"}},
			{
				testRequest{line: "POST /lake?delete", body: "<Delete><Quiet>true</Quiet><Object><Key>data/a</Key></Object><Object><Key>b</Key></Object></Delete>"}.withSession(session),
				[]string{"unrestricted job DeleteObjects lake data/a 204", "unrestricted job DeleteObjects lake b 403 AccessDenied", "unrestricted job DeleteObjects lake 200"},
			},
		} {
			if id := server.send(test.request).header.Get("x-amz-request-id"); includesReads || len(expected) > 0 || test.request.headers != nil {
				expected[id] = test.lines
			}
		}
		require.NoError(t, server.Shutdown(context.Background()))
		log.Flush()
		actual := map[string][]string{}
		for line := range bytes.Lines(output.Bytes()) {
			var event map[string]any
			require.NoError(t, json.Unmarshal(line, &event))
			require.Equal(t, "127.0.0.1", event["address"])
			if claimed := event["claimed_key_id"]; claimed != nil {
				event["claimed_key_id"] = fmt.Sprint("claimed:", claimed)
			}
			var values []string
			for _, name := range strings.Fields("key_id claimed_key_id session_name operation bucket key source status error") {
				if event[name] != nil {
					values = append(values, fmt.Sprint(event[name]))
				}
			}
			id := event["request_id"].(string)
			actual[id] = append(actual[id], strings.Join(values, " "))
		}
		require.Equal(t, expected, actual)
		require.NotContains(t, output.String(), session.key.Secret)
		require.NotContains(t, output.String(), "ty1")
	}
}

func TestDenialPrecedesTheRefusalOfAHeader(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	request := validRequests["PutObject"].withHeaders("x-amz-acl: public-read")
	require.Equal(t, "NotImplemented", server.send(request).code)
	server.putPolicy(formatStatement("Deny", "PutObject", "lake/*", `"StringLike": {"s3:x-amz-acl": "public*"}`))
	require.Equal(t, "AccessDenied", server.send(request).code)
}

func TestRefusalIsTheSameForABucketWithSettings(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	// Only "lake" has a policy, and only the other buckets have CORS rules.
	server.putPolicy(formatStatement("Deny", "DeleteObject", "lake/archive/*", ""))
	for _, request := range []testRequest{
		validRequests["DeleteObjects"], {line: "POST /lake?delete", body: "<Delete>"},
		validRequests["PutObject"].withHeaders("origin: https://unlisted.example"),
		{line: "OPTIONS /lake", headers: []string{"origin: https://unlisted.example", requestMethodHeader + ": PUT"}},
	} {
		request.key = server.createKey("read:third")
		expected := server.send(request)
		request.line = strings.Replace(request.line, "lake", "other", 1)
		actual := server.send(request)
		require.GreaterOrEqual(t, actual.status, http.StatusBadRequest)
		require.Equal(t, []string{expected.code, expected.header.Get("Vary")}, []string{actual.code, actual.header.Get("Vary")}, request.line)
	}
}

func TestAuditLogHasRequestsThatAreRefusedBeforeTheirOperation(t *testing.T) {
	t.Parallel()
	var output bytes.Buffer
	log := audit.NewLog(&output, false)
	server := startServer(t, Config{Objects: &recordingStore{}, Audit: log})
	lines := []string{"PUT /lake?website", "DELETE /lake/key?versionId=", "POST /lake/key?restore"}
	for _, line := range lines {
		server.send(testRequest{line: line})
	}
	require.NoError(t, server.Shutdown(context.Background()))
	log.Flush()
	require.Equal(t, len(lines), strings.Count(output.String(), `"key_id":"unrestricted"`))
}
