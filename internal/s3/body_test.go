package s3

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

// startStalledRequests returns once the server waits for the bodies of requestCount requests.
func (s *testServer) startStalledRequests(line string, declaredSize, requestCount int) {
	const expected = "HTTP/1.1 100 Continue\r\n\r\n"
	for range requestCount {
		conn := s.start(testRequest{line: line, headers: []string{fmt.Sprint("content-length: ", declaredSize), "expect: 100-continue"}})
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(conn, actual)
		require.NoError(s.t, err)
		require.Equal(s.t, expected, string(actual))
	}
}

func TestStalledBodiesDoNotBlockOtherRequests(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	server.startStalledRequests("POST /lake?delete", maxLargeDocumentSize, maxBufferedBytes/maxLargeDocumentSize)
	server.startStalledRequests("PUT /lake/key", maxBufferedPayloadSize, maxBufferedBytes/maxBufferedPayloadSize)
	require.Zero(t, server.writeAdmission.window.load.Load(), "a request that waits for its client is no load")

	expected := strings.Repeat("x", 100<<10)
	require.Equal(t, http.StatusOK, server.send(createPut(expected)).status)
	require.Equal(t, expected, string(store.takeCalls()[0][0].(*object.PutInput).Payload.Data))

	key := strings.Repeat("k", 1024)
	document := "<Delete>" + strings.Repeat("<Object><Key>"+key+"</Key></Object>", object.MaxPageSize) + "</Delete>"
	require.Equal(t, http.StatusOK, server.send(testRequest{line: "POST /lake?delete", body: document}).status)
	require.Len(t, store.takeCalls()[0][1], object.MaxPageSize)
}

func TestOversizedDocumentStructureIsRefusedBeforeDecoding(t *testing.T) {
	server := startServer(t, Config{Objects: &recordingStore{}})
	fillDocument := func(markup string) string { return strings.Repeat(markup, (maxLargeDocumentSize-100)/len(markup)) }
	for name, request := range map[string]testRequest{
		"objects":    {line: "POST /lake?delete", body: "<Delete>" + fillDocument("<Object/>") + "</Delete>"},
		"children":   {line: "POST /lake?delete", body: "<Delete><Object>" + fillDocument("<a/>") + "</Object></Delete>"},
		"depth":      {line: "POST /lake?delete", body: "<Delete>" + fillDocument("<a>")},
		"attributes": {line: "POST /lake?delete", body: "<Delete" + fillDocument(` a=""`) + "/>"},
		"namespaces": {line: "POST /lake?delete", body: "<Delete>" + fillDocument("<a"+strings.Repeat(` xmlns=""`, 1000)+">")},
		"parts":      {line: "POST /lake/key?uploadId=u", body: "<CompleteMultipartUpload>" + fillDocument("<Part/>")},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		actual := server.send(request)
		runtime.ReadMemStats(&after)
		require.Equal(t, "MalformedXML", actual.code, name)
		// The client copies the body twice, and the server's buffers add up to twice its size.
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(5*maxLargeDocumentSize), name)
	}
}

func TestCompletionAcceptsMaxPartCountWithEveryField(t *testing.T) {
	part := "<Part><PartNumber>1</PartNumber><ETag>e</ETag><Size>1</Size><LastModified/><ChecksumCRC32>AAAAAA==</ChecksumCRC32>" +
		"<ChecksumCRC32C/><ChecksumCRC64NVME/><ChecksumSHA1/><ChecksumSHA256/></Part>"
	document := "<CompleteMultipartUpload>" + strings.Repeat(part, object.MaxPartCount) + "</CompleteMultipartUpload>"
	actual := startServer(t, Config{Objects: &recordingStore{}}).send(testRequest{line: "POST /lake/key?uploadId=u", body: document})
	require.Equal(t, http.StatusOK, actual.status)
}
