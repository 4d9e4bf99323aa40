package s3

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// sendWithUnsignedHeader adds header to request after signing it.
func (s *testServer) sendWithUnsignedHeader(request testRequest, header string) testResponse {
	conn := s.connect()
	_, err := io.WriteString(conn, strings.Replace(request.encode(s.t), "\r\n", "\r\n"+header+"\r\n", 1))
	require.NoError(s.t, err)
	require.NoError(s.t, conn.CloseWrite())
	return s.receive(conn, strings.Fields(request.line)[0])
}

// assertRefused checks that each request gets the expected error code and does not reach the store.
func assertRefused(t *testing.T, expectedCode string, requests ...testRequest) {
	t.Helper()
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, request := range requests {
		require.Equal(t, expectedCode, server.send(request).code, "%s %q %.200q", request.line, request.headers, request.body)
		require.Empty(t, store.takeCalls())
	}
}

func TestDomainAndHostAreNormalized(t *testing.T) {
	for _, domain := range []string{"S3.Example.test", "s3.example.test:9000", "s3.example.test.", "s3.example.test"} {
		store := &recordingStore{}
		server := startServer(t, Config{Objects: store, Domains: []string{domain}})
		require.NoError(t, CheckDomain(domain))
		for _, host := range []string{"uploads.S3.Example.test", "uploads.s3.example.test.", "uploads.s3.example.test.:9000"} {
			server.send(testRequest{line: "GET /archive/report", headers: []string{"host: " + host}})
			require.Equal(t, [][]any{{object.GetInput{Bucket: "uploads", Key: "archive/report"}}}, store.takeCalls(), "%s in %s", host, domain)
		}
	}
	for _, domain := range []string{"", ".example.test", "*.example.test", "https://example.test", "example.test/", "a..test", " example.test", "example.test:http"} {
		require.Error(t, CheckDomain(domain), "%q", domain)
	}
}

func TestEmptyOrMalformedConditionIsRefused(t *testing.T) {
	var requests []testRequest
	for _, name := range []string{"PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject", "PutObjectTagging"} {
		requests = append(requests, validRequests[name].withHeaders("if-match: "), validRequests[name].withHeaders("if-none-match: "))
	}
	for _, name := range []string{"CopyObject", "UploadPartCopy"} {
		for _, condition := range []string{"match: ", "none-match: ", "modified-since: ", "unmodified-since: ", "modified-since: x", "unmodified-since: 2020-01-01"} {
			requests = append(requests, validRequests[name].withHeaders("x-amz-copy-source-if-"+condition))
		}
	}
	assertRefused(t, "InvalidArgument", append(requests,
		validRequests["GetObject"].withHeaders("if-match: "),
		validRequests["DeleteObject"].withHeaders("x-amz-if-match-size: "),
		testRequest{line: "DELETE /lake/key?versionId="})...)

	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, element := range []string{"<ETag></ETag>", "<VersionId></VersionId>"} {
		actual := server.send(testRequest{line: "POST /lake?delete", body: "<Delete><Object><Key>a</Key>" + element + "</Object></Delete>"})
		require.Contains(t, actual.body, "<Error><Key>a</Key><Code>InvalidArgument</Code>")
		require.Empty(t, store.takeCalls())
	}
	require.Equal(t, http.StatusOK, server.send(validRequests["GetObject"].withHeaders("if-none-match: ")).status)
}

func TestConditionDateFormats(t *testing.T) {
	expected := time.Date(2020, time.March, 2, 10, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"Mon, 02 Mar 2020 10:00:00 GMT", "Mon, 2 Mar 2020 10:00:00 GMT", "Mon, 02 Mar 2020 11:00:00 +0100", "Mon Mar  2 10:00:00 2020",
		"Mon, 02 Mar 2020 10:00:00 UTC", "Monday, 02-Mar-20 10:00:00 GMT",
	} {
		require.True(t, expected.Equal(parseDate(text)), text)
	}
	for _, zone := range []string{"CET", "EST", "GMT+1", "+03"} {
		require.Zero(t, parseDate("Mon, 02 Mar 2020 10:00:00 "+zone), zone)
		require.Zero(t, parseDate("Monday, 02-Mar-20 10:00:00 "+zone), zone)
	}
	require.False(t, parseDate("Mon, 01 Jan 0001 00:00:00 GMT").IsZero(), "the zero time means that there is no condition")
}

func TestHeaderThatTheOperationCannotEvaluateIsRefused(t *testing.T) {
	assertRefused(t, "NotImplemented",
		validRequests["CopyObject"].withHeaders("x-amz-checksum-crc32: AAAAAA=="),
		validRequests["PutObject"].withHeaders("x-amz-mp-object-size: 1"),
		validRequests["PutObject"].withHeaders("if-modified-since: Sat, 29 Oct 1994 19:43:31 GMT"),
		validRequests["GetObjectTagging"].withHeaders("if-match: other"))
}

func TestChunkFramingIsNotStored(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, size := range payloadSizes {
		content := strings.Repeat("x", size)
		headers := []string{"content-encoding: aws-chunked", fmt.Sprint("x-amz-decoded-content-length: ", size)}
		framed := createPut(encodeChunked(content, ""), headers...)
		assertRefused(t, "InvalidRequest", framed, framed.withHeaders(formatHashHeader(framed.body)))
		assertRefused(t, "IncompleteBody", removeLength(framed))
		for _, plain := range []testRequest{createPut(content, headers...), removeLength(createPut(content, headers...))} {
			require.Equal(t, http.StatusOK, server.send(plain).status)
			require.Equal(t, content, string(store.takeCalls()[0][0].(*object.PutInput).Payload.Data))
		}
	}
}

func TestPayloadHashInPresignedQueryIsVerified(t *testing.T) {
	_, digest, _ := strings.Cut(formatHashHeader("approved"), ": ")
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, name := range []string{"x-amz-content-sha256", "X-Amz-Content-SHA256"} {
		request := testRequest{line: "PUT /lake/key?" + name + "=" + digest, body: "approved", isPresigned: true}
		require.Equal(t, http.StatusOK, server.send(request).status)
		require.Len(t, store.takeCalls(), 1)
		request.body = "other"
		require.Equal(t, "XAmzContentSHA256Mismatch", server.send(request).code)
		require.Equal(t, "XAmzContentSHA256Mismatch", server.sendWithUnsignedHeader(request, "x-amz-content-sha256: "+sigv4.UnsignedPayload).code)
		request.line = "PUT /lake/key?" + name + "=" + sigv4.StreamingUnsignedTrailer
		require.Equal(t, "InvalidArgument", server.send(request).code)
		require.Empty(t, store.takeCalls())
	}
}

func TestUnsignedHeaderCannotOverrideSignedHeader(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for signed, unsigned := range map[string]string{
		"range: bytes=0-5": `if-range: "other"`,
		"if-unmodified-since: Sat, 29 Oct 1994 19:43:31 GMT": "if-match: *",
		"if-modified-since: Sat, 29 Oct 1994 19:43:31 GMT":   "if-none-match: other",
	} {
		for _, isPresigned := range []bool{false, true} {
			request := testRequest{line: "GET /lake/key", isPresigned: isPresigned}
			require.Equal(t, "AccessDenied", server.sendWithUnsignedHeader(request.withHeaders(signed), unsigned).code, signed)
			require.Empty(t, store.takeCalls())
			require.Equal(t, http.StatusOK, server.send(request.withHeaders(signed, unsigned)).status, "both are signed")
			require.Equal(t, http.StatusOK, server.sendWithUnsignedHeader(request, signed+"\r\n"+unsigned).status, "neither is signed")
			store.takeCalls()
		}
	}
}

func TestSignedContentLengthIsEnforced(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for size, expected := range map[int]string{9: "IncompleteBody", 10: "", 5000: "IncompleteBody"} {
		request := createPut(encodeChunked(strings.Repeat("x", size), ""), "content-length: 10")
		request.isPresigned = true
		require.Equal(t, expected, server.sendWithUnsignedHeader(request, "transfer-encoding: chunked").code, "%d bytes", size)
		require.Equal(t, expected == "", len(store.takeCalls()) == 1)
	}

	for _, line := range []string{"PUT /lake/key", "PUT /lake/key?X-Amz-Content-Sha256=" + sigv4.UnsignedPayload} {
		request := testRequest{line: line, body: encodeChunked("x", ""), isPresigned: true}
		require.NotEqual(t, http.StatusOK, server.sendWithUnsignedHeader(request, "x-amz-content-sha256: "+sigv4.StreamingUnsignedTrailer).status, line)
		require.Empty(t, store.takeCalls())
	}
}

func TestDocumentWithUnknownOrRepeatedElementIsRefused(t *testing.T) {
	const tag, part = "<Tag><Key>a</Key><Value>b</Value></Tag>", "<PartNumber>1</PartNumber><ETag>e</ETag>"
	for line, documents := range map[string][]string{
		"PUT /lake/key?tagging": {
			"<Tagging/>", "<Tagging>" + tag + "</Tagging>", "<Tagging><TagSet/>" + tag + "</Tagging>", "<Tagging><TagSet><tag/></TagSet></Tagging>",
			"<Tagging><TagSet/><TagSet/></Tagging>", "<Tagging><TagSet>a=b</TagSet></Tagging>",
			"<Tagging><TagSet><Tag><Key>a</Key><value>b</value></Tag></TagSet></Tagging>",
			"<Tagging><TagSet><Tag><Key>a</Key><Value>b<x/></Value></Tag></TagSet></Tagging>",
		},
		"POST /lake?delete": {
			"<Delete><Object><Key>a<x>z</x>b</Key></Object></Delete>", "<Delete><Object><Key>a</Key><Key>b</Key></Object></Delete>",
			"<Delete><Object><Key>a</Key></Object><ETag>e</ETag></Delete>", "<Delete><Object><Key>a</Key></Object></Delete><Delete/>",
		},
		"POST /lake/key?uploadId=u": {
			"<CompleteMultipartUpload><Part>" + part + "</Part><part>" + part + "</part></CompleteMultipartUpload>",
			"<CompleteMultipartUpload><Part>" + part + part + "</Part></CompleteMultipartUpload>",
			"<CompleteMultipartUpload><Part>" + part + "<Part>" + part + "</Part></Part></CompleteMultipartUpload>",
		},
	} {
		for _, document := range documents {
			assertRefused(t, "MalformedXML", testRequest{line: line, body: document})
		}
	}

	store := &recordingStore{}
	indented := xmlDeclaration + "<Tagging xmlns=\"n\">\n <TagSet>\n  " + tag + "<!-- comment -->\n </TagSet>\n</Tagging>\n"
	require.Equal(t, http.StatusOK, startServer(t, Config{Objects: store}).send(testRequest{line: "PUT /lake/key?tagging", body: indented}).status)
	require.Equal(t, [][]any{{"lake", "key", createPairs("a", "b")}}, store.takeCalls())
}

func TestPresignedParameterThatRepeatsHeaderCountsOnce(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	request := testRequest{line: "PUT /lake/key?x-amz-meta-rows=100&Content-Type=text%2Fplain&Cache-Control=no-cache", isPresigned: true}
	actual := server.sendWithUnsignedHeader(request.withHeaders("x-amz-meta-rows: 100", "cache-control: no-cache"), "content-type: text/html")
	require.Equal(t, http.StatusOK, actual.status, actual.body)
	expected := createPairs("Cache-Control", "no-cache", "x-amz-meta-rows", "100", "Content-Type", "text/plain")
	require.Equal(t, expected, store.takeCalls()[0][0].(*object.PutInput).Headers)

	assertRefused(t, "InvalidArgument", request.withHeaders("x-amz-meta-rows: 101"))
	assertRefused(t, "BadDigest", testRequest{line: "PUT /lake/key?tagging&Content-MD5=AAAAAAAAAAAAAAAAAAAAAA%3D%3D", body: "<Tagging/>", isPresigned: true})
	assertRefused(t, "NotImplemented", testRequest{line: "PUT /lake/key?Content-Type=text%2Fplain"})
}
