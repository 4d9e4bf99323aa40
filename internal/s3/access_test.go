package s3

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

func (s *testServer) createKey(grants ...string) *topology.AccessKey {
	key := &topology.AccessKey{Id: strings.ReplaceAll(strings.Join(grants, "+"), "/", "_"), Secret: "secret"}
	for _, text := range grants {
		grant, err := access.ParseGrant(text)
		require.NoError(s.t, err)
		key.Grants = append(key.Grants, grant)
	}
	s.keys.Store(key.Id, key)
	return key
}

func TestInvalidCredentialsAreRefusedOnEveryOperation(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	expired := &topology.AccessKey{Id: "expired", Secret: "secret", ExpiresUnixSeconds: time.Now().Unix()}
	server.keys.Store(expired.Id, expired)
	// Using the key first puts its signing key in the verifier's cache.
	revoked := server.createKey("read-write:*")
	require.Equal(t, http.StatusOK, server.send(testRequest{line: "GET /", key: revoked}).status)
	store.takeCalls()
	server.keys.Delete(revoked.Id)
	wrongSecret := &topology.AccessKey{Id: unrestrictedKey.Id, Secret: "wrong"}
	anHourAgo := time.Now().Add(-time.Hour)

	for name, request := range validRequests {
		for _, test := range []struct {
			key          *topology.AccessKey
			signedAt     time.Time
			isPresigned  bool
			expectedCode string
		}{
			{key: &topology.AccessKey{}, expectedCode: "AccessDenied"},
			{key: wrongSecret, expectedCode: "SignatureDoesNotMatch"},
			{key: wrongSecret, isPresigned: true, expectedCode: "SignatureDoesNotMatch"},
			{key: expired, expectedCode: "InvalidAccessKeyId"},
			{key: expired, isPresigned: true, expectedCode: "InvalidAccessKeyId"},
			{key: revoked, expectedCode: "InvalidAccessKeyId"},
			{key: revoked, isPresigned: true, expectedCode: "InvalidAccessKeyId"},
			{signedAt: anHourAgo, expectedCode: "RequestTimeTooSkewed"},
			{signedAt: anHourAgo, isPresigned: true, expectedCode: "AccessDenied"},
		} {
			request.key, request.signedAt, request.isPresigned = test.key, test.signedAt, test.isPresigned
			actual := server.send(request)
			require.Equal(t, http.StatusForbidden, actual.status, "%s: %+v", name, test)
			if !strings.HasPrefix(request.line, http.MethodHead) {
				require.Equal(t, test.expectedCode, actual.code, name)
			}
			require.Empty(t, store.takeCalls(), name)
		}
	}
}

func TestGrantsAreEnforcedOnEveryOperation(t *testing.T) {
	always := []string{"ListBuckets"}
	inBucket := slices.Concat(always, []string{
		"HeadBucket", "GetBucketLocation", "GetBucketLifecycleConfiguration", "GetBucketVersioning", "GetBucketEncryption",
		"GetBucketTagging", "ListTagsForResource", "GetBucketCors", "GetPublicAccessBlock", "GetBucketOwnershipControls",
	})
	reads := slices.Concat(inBucket, []string{
		"GetObject", "HeadObject", "GetObjectTagging", "GetObjectAttributes", "ListParts",
		"ListObjects", "ListObjectsV2", "ListObjectVersions", "ListMultipartUploads",
	})
	writes := slices.Concat(reads, []string{
		"PutObject", "CopyObject", "DeleteObject", "DeleteObjects", "PutObjectTagging", "PutObjectAcl", "DeleteObjectTagging",
		"CreateMultipartUpload", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload", "AbortMultipartUpload",
	})
	all := slices.Concat(writes, []string{
		"CreateBucket", "DeleteBucket", "PutBucketLifecycleConfiguration", "DeleteBucketLifecycle", "PutBucketAcl", "PutBucketVersioning", "PutBucketEncryption", "DeleteBucketEncryption",
		"PutBucketTagging", "DeleteBucketTagging", "TagResource", "UntagResource", "PutBucketCors", "DeleteBucketCors",
		"PutPublicAccessBlock", "DeletePublicAccessBlock", "PutBucketOwnershipControls", "DeleteBucketOwnershipControls",
	})

	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for grants, expected := range map[string][]string{
		"read-write:*":                     all,
		"read-write:lake":                  all,
		"read-write:lake/data/":            writes,
		"read-write:*/da":                  writes,
		"read:lake":                        reads,
		"read:lake/data/ read-write:other": reads,
		"read:lake read-write:lake/logs/":  reads,
		"read-write:lake/logs/":            inBucket,
		"read-write:lake/data/key/":        inBucket,
		"read-write:lak read-write:lake2":  always,
	} {
		key := server.createKey(strings.Fields(grants)...)
		var actual []string
		for name, request := range validRequests {
			request.key = key
			if response := server.send(request); len(store.takeCalls()) > 0 {
				actual = append(actual, name)
			} else if name != "DeleteObjects" {
				require.Equal(t, http.StatusForbidden, response.status, "%s with %s", name, grants)
			} else {
				require.Contains(t, response.body, "<Code>AccessDenied</Code>")
			}
		}
		require.ElementsMatch(t, expected, actual, grants)
	}
}

func TestGrantsCoverCopySourcesListingsAndBatches(t *testing.T) {
	store := &recordingStore{buckets: []object.Bucket{{Name: "lake"}, {Name: "private"}, {Name: "public"}}}
	server := startServer(t, Config{Objects: store})
	key := server.createKey("read-write:lake/data/", "read:public")

	for _, line := range []string{"PUT /lake/data/key", "PUT /lake/data/key?uploadId=u&partNumber=1"} {
		for source, expected := range map[string]int{
			"public/a": http.StatusOK, "lake%2Fdata%2Fa": http.StatusOK,
			"private/data/a": http.StatusForbidden, "lake/secret": http.StatusForbidden, "lake/data": http.StatusForbidden,
		} {
			actual := server.send(testRequest{line: line, headers: []string{"x-amz-copy-source: " + source}, key: key})
			require.Equal(t, expected, actual.status, source)
			require.Equal(t, expected == http.StatusOK, len(store.takeCalls()) == 1, source)
		}
	}

	for _, query := range []string{"", "prefix=data", "list-type=2&start-after=data/", "versions&prefix=", "uploads", "prefix=data/&prefix=secret"} {
		actual := server.send(testRequest{line: "GET /lake?" + query, key: key})
		require.Contains(t, []string{"AccessDenied", "InvalidArgument"}, actual.code, query)
		require.Empty(t, store.takeCalls())
	}

	actual := server.send(testRequest{line: "POST /lake?delete", key: key,
		body: "<Delete><Object><Key>secret</Key></Object><Object><Key>data/a</Key></Object></Delete>"})
	require.Equal(t, [][]any{{"lake", []object.Deletion{{Key: "data/a", Index: 1}}}}, store.takeCalls())
	require.Contains(t, actual.body, "<Error><Key>secret</Key><Code>AccessDenied</Code>")
	require.Contains(t, actual.body, "<Deleted><Key>data/a</Key></Deleted>")

	actual = server.send(testRequest{line: "GET /", key: key})
	require.Contains(t, actual.body, "<Name>lake</Name>")
	require.Contains(t, actual.body, "<Name>public</Name>")
	require.NotContains(t, actual.body, "private")
}

// A signature is the same for a header with a comma as for two headers that are split at it.
func TestSplittingASignedHeaderDoesNotChangeTheCopySource(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	signed := testRequest{line: "PUT /lake/key", headers: []string{"x-amz-copy-source: lake/secret,public"}, isPresigned: true}.encode(t)
	conn := server.connect()
	_, err := io.WriteString(conn, strings.Replace(signed, "secret,public", "secret\r\nx-amz-copy-source: public", 1))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, server.receive(conn, http.MethodPut).status)
	require.Equal(t, "secret,public", store.takeCalls()[0][0].(object.CopyInput).Source.Key)
}

func TestEveryOperationDeclaresAKnownAction(t *testing.T) {
	for _, declared := range operations[1:] {
		require.True(t, declared.isSTS || declared == preflightOperation || declared.action.IsKnown(), "%s has the action %q", declared.name, declared.action)
	}
	require.False(t, (&access.Principal{Key: unrestrictedKey}).Allows(&access.Request{Action: unknownOperation.action, Bucket: "lake"}, nil, nil))
}
