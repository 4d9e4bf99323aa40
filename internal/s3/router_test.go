package s3

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func TestEveryOperationIsRouted(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	// TestProbesAnswerAsS3Does covers the probes.
	for _, operation := range operations[1:] {
		hasOwnTest := operation.isProbe || operation.isSTS || operation == preflightOperation || strings.Contains(operation.name, "BucketPolicy")
		require.True(t, hasOwnTest || validRequests[operation.name].line != "", operation.name)
	}
	for name, request := range validRequests {
		for index, isPresigned := range []bool{false, true} {
			request.isPresigned = isPresigned
			actual := server.send(request)
			require.Less(t, actual.status, http.StatusMultipleChoices, "%s: %s", name, actual.body)
			require.Len(t, store.takeCalls(), 1, name)
			counter := server.metrics.requests.WithLabelValues(name, fmt.Sprint(actual.status))
			require.Eventually(t, func() bool { return testutil.ToFloat64(counter) == float64(index+1) }, testTimeout, time.Millisecond, name)
		}
	}
}

func TestUnbuiltFeaturesAreRefusedOnEveryOperation(t *testing.T) {
	objectSelectors := []string{"acl", "retention", "legal-hold"}
	selectorsByDefaultOperation := map[string][]string{
		"GetObject": objectSelectors, "PutObject": objectSelectors, "CreateBucket": {"acl"}, "DeleteBucket": {"website", "replication"},
	}
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for name, valid := range validRequests {
		var requests []testRequest
		for _, parameter := range []string{"acl", "retention", "legal-hold", "website", "replication", "renameObject"} {
			isOtherOperation := slices.Contains(selectorsByDefaultOperation[name], parameter)
			if isOtherOperation || strings.HasSuffix(valid.line, "?"+parameter) {
				continue
			}
			request := valid
			request.line = request.line + "&" + parameter
			requests = append(requests, request)
		}
		for _, header := range []string{
			"x-amz-acl: public-read", "x-amz-grant-read: id=other", "x-amz-server-side-encryption-context: e30=",
			"x-amz-server-side-encryption-unknown-key: KEYMATERIAL", "x-amz-object-lock-mode: COMPLIANCE",
			"x-amz-bucket-object-lock-enabled: true", "x-amz-storage-class: GLACIER", "x-amz-write-offset-bytes: 5",
			"x-amz-if-match-size: 5", "x-amz-checksum-sha512: AA==", "x-amz-website-redirect-location: /a",
		} {
			presigned := valid
			if strings.HasSuffix(name, "Acl") && strings.HasPrefix(header, "x-amz-acl") {
				presigned.headers = nil
			}
			presigned.line, presigned.isPresigned = valid.line+"&"+strings.Replace(header, ": ", "=", 1), true
			requests = append(requests, valid.withHeaders(header), presigned)
		}
		for _, request := range requests {
			actual := server.send(request)
			require.Equal(t, http.StatusNotImplemented, actual.status, "%s: %+v", name, request)
			require.NotContains(t, actual.body, "KEYMATERIAL")
			require.Empty(t, store.takeCalls())
		}
	}
}

func TestVersionIDIsRefusedByOperationsThatWouldIgnoreIt(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	versionedOperations := []string{
		"GetObject", "HeadObject", "GetObjectAttributes", "DeleteObject", "GetObjectTagging", "PutObjectTagging", "DeleteObjectTagging", "PutObjectAcl",
	}
	for name, request := range validRequests {
		if !slices.Contains(versionedOperations, name) {
			request.line += "&versionId=null"
			require.Equal(t, http.StatusNotImplemented, server.send(request).status, name)
			require.Empty(t, store.takeCalls(), name)
		}
	}
}

func TestInvalidRequestsNameTheCauseAndChangeNothing(t *testing.T) {
	put, deleteObjects := validRequests["PutObject"], validRequests["DeleteObjects"]
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for expected, requests := range map[string][]testRequest{
		"501 NotImplemented": {
			{line: "PUT /lake/key?acl", headers: []string{"x-amz-acl: private"}, body: "<AccessControlPolicy/>"}, {line: "GET /lake/key?annotation&annotationName=a"},
			{line: "PUT /lake?versioning", body: "<VersioningConfiguration><Status>Enabled</Status><MfaDelete>Enabled</MfaDelete></VersioningConfiguration>"},
			{line: "DELETE /lake?uploads"},
			{line: "PUT /lake/key?partNumber=1"}, {line: "PUT /lake/key?uploads"}, {line: "POST /lake"}, {line: "POST /lake/key?select"},
			{line: "DELETE /lake/key?tagging&uploadId=u"}, {line: "PUT /lake/key?x-amz-acl=public-read"},
			{line: "DELETE /lake/key", headers: []string{"if-none-match: *"}},
			{line: "PUT /lake/key?versionId=null"},
			{line: "PUT /lake", body: "<CreateBucketConfiguration><Location/></CreateBucketConfiguration>"},
			put.withHeaders("content-range: bytes 0-4/10"), put.withHeaders("if-unmodified-since: Sat, 29 Oct 1994 19:43:31 GMT"),
			put.withHeaders("x-amz-content-sha256: STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD"),
			validRequests["CopyObject"].withHeaders("x-amz-copy-source-range: bytes=0-1"),
			validRequests["PutObjectTagging"].withHeaders("if-match: *"),
		},
		"400 InvalidArgument": {
			{line: "GET /lake?max-keys=-1"}, {line: "GET /lake?list-type=3"}, {line: "GET /lake?encoding-type=hex"},
			{line: "GET /lake?prefix=%ff"}, {line: "GET /lake?prefix=a&prefix=b"}, {line: "GET /lake?list-type=2&continuation-token=x"},
			{line: "GET /?max-buckets=0"}, {line: "GET /lake/key?partNumber=0"}, {line: "GET /lake/key?attributes"},
			{line: "PUT /lake/key?uploadId=u"}, {line: "PUT /lake/key?uploadId=u&partNumber=10001"},
			{line: "PUT /lake/key?x-amz-meta-a=%0D%0Ab:c", isPresigned: true}, {line: "PUT /lake/key?x-amz-meta-%0A=b", isPresigned: true},
			put.withHeaders("x-amz-acl: privat"), put.withHeaders(encryptionHeader + ": AES192"), put.withHeaders(encryptionHeader + "-aws-kms-key-id: a"),
			put.withHeaders(encryptionHeader+": aws:kms", targetKeyHeaders.key+": a"),
			put.withHeaders("x-amz-copy-source: lake"), put.withHeaders("x-amz-content-sha256: abc"), put.withHeaders("x-amz-tagging: a=%"),
			validRequests["CopyObject"].withHeaders("x-amz-metadata-directive: MERGE"),
			validRequests["CopyObject"].withHeaders("x-amz-object-annotation-directive: REPLACE"), {line: "GET /lake?list-type=2&metadata=yes"},
			validRequests["UploadPartCopy"].withHeaders("x-amz-copy-source-range: bytes=5-"),
		},
		"400 InvalidRequest": {
			{line: "GET /lake/key?partNumber=1", headers: []string{"range: bytes=0-1"}},
			put.withHeaders("x-amz-checksum-crc32: AAAAAA==", "x-amz-checksum-crc32c: AAAAAA=="),
			put.withHeaders("x-amz-trailer: x-amz-checksum-crc32"), put.withHeaders("x-amz-sdk-checksum-algorithm: ADLER"),
		},
		"400 MalformedXML": {
			{line: "POST /lake?delete", body: "<Delete></Delete>"}, {line: "POST /lake?delete", body: "<Delete><Object>"},
			{line: "POST /lake?delete", body: "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", 1001) + "</Delete>"},
			{line: "POST /lake/key?uploadId=u"}, {line: "PUT /lake/key?tagging", body: deleteObjects.body},
		},
		"400 BadDigest": {
			deleteObjects.withHeaders("content-md5: AAAAAAAAAAAAAAAAAAAAAA=="), deleteObjects.withHeaders("x-amz-checksum-crc32c: AAAAAA=="),
		},
		"400 InvalidURI":                   {{line: "GET /lake/%zz"}, {line: "GET /lake/%ff"}, {line: "GET /lake?prefix=%"}},
		"400 InvalidBucketName":            {{line: "GET //key"}},
		"400 InvalidLocationConstraint":    {{line: "PUT /lake", body: "<CreateBucketConfiguration><LocationConstraint>mars</LocationConstraint></CreateBucketConfiguration>"}},
		"400 InvalidDigest":                {put.withHeaders("content-md5: YWJj")},
		"400 KeyTooLongError":              {{line: "PUT /lake/" + strings.Repeat("k", object.MaxKeyLength+1)}},
		"400 MetadataTooLarge":             {put.withHeaders("x-amz-meta-a: " + strings.Repeat("v", maxMetadataSize))},
		"400 RequestHeaderSectionTooLarge": {put.withHeaders("cache-control: " + strings.Repeat("v", 9000)), put.withHeaders("a: " + strings.Repeat("v", 90000))},
		"400 EntityTooLarge":               {put.withHeaders(fmt.Sprint("content-length: ", object.MaxPayloadSize+1), "expect: 100-continue")},
		"400 MaxMessageLengthExceeded":     {deleteObjects.withHeaders(fmt.Sprint("content-length: ", maxLargeDocumentSize+1), "expect: 100-continue")},
		"400 BadRequest":                   {put.withHeaders("content-length: -1"), {line: "OPTIONS /lake"}},
		"405 MethodNotAllowed":             {{line: "POST /"}, {line: "PATCH /lake/key"}},
		"411 MissingContentLength":         {{line: "PUT /lake/key", headers: []string{"content-length: " + omitted}}},
	} {
		for _, request := range requests {
			actual := server.send(request)
			require.Equal(t, expected, fmt.Sprint(actual.status, " ", actual.code), "%.100s %.100q: %s", request.line, request.headers, actual.body)
			require.Empty(t, store.takeCalls())
		}
	}
}

// A client takes a 4xx as proof that nothing happened, and a 404 as proof that the object is absent.
func TestStorageFailuresAreServerErrors(t *testing.T) {
	for err, expected := range map[error]int{
		object.ErrUnavailable:         http.StatusServiceUnavailable,
		object.ErrOverloaded:          http.StatusServiceUnavailable,
		object.ErrClusterFull:         http.StatusInsufficientStorage,
		object.ErrInternal:            http.StatusInternalServerError,
		errors.New("node a1, disk 7"): http.StatusInternalServerError,
	} {
		server := startServer(t, Config{Objects: &recordingStore{err: err}})
		for name, request := range validRequests {
			actual := server.send(request)
			require.Equal(t, expected, actual.status, "%s: %v", name, err)
			require.NotContains(t, actual.body, "disk 7")
		}
	}
}

func TestAddressing(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store, Domains: []string{"example.test", "s3.example.test"}})
	for _, test := range []struct{ host, path, expectedBucket, expectedKey string }{
		{"s3.example.test:9000", "/lake/a", "lake", "a"},
		{"Lake.S3.example.test:9000", "/other/a", "lake", "other/a"},
		{"my.lake.example.test", "//a", "my.lake", "/a"},
		{"notexample.test", "/lake/a//b/../c/", "lake", "a//b/../c/"},
		{"[::1]:9000", "/lake/region%3Dap%2520south+x", "lake", "region=ap%20south+x"},
	} {
		server.send(testRequest{line: "GET " + test.path, headers: []string{"host: " + test.host}})
		require.Equal(t, [][]any{{object.GetInput{Bucket: test.expectedBucket, Key: test.expectedKey}}}, store.takeCalls())
	}
}

func TestMethodNotAllowedListsTheMethods(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	require.Equal(t, "GET", server.send(testRequest{line: "POST /"}).header.Get("Allow"))
	require.Equal(t, "GET, HEAD, PUT, POST, DELETE", server.send(testRequest{line: "PATCH /lake/key"}).header.Get("Allow"))
}

func TestFeaturesCannotRegisterTheSameRouteOrHeader(t *testing.T) {
	for _, duplicate := range []feature{
		{operations: []*operation{{resource: resourceBucket, method: "GET", selector: "lifecycle"}}},
		{headers: []headerRule{{names: []string{"x-amz-acl"}}}},
		{parameterChecks: map[string]parameterCheck{"versionId": checkVersionParameter}},
	} {
		require.Panics(t, func() { registerFeature(duplicate) })
	}
}

func TestCopyAcceptsBothAnnotationDirectives(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	for _, directive := range []string{"COPY", "EXCLUDE"} {
		require.Equal(t, http.StatusOK, server.send(validRequests["CopyObject"].withHeaders(annotationDirectiveHeader+": "+directive)).status)
	}
}
