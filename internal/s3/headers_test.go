package s3

import (
	"io"
	"mime"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func TestSplittingAnySignedHeaderChangesNothing(t *testing.T) {
	t.Parallel()
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for header, line := range map[string]string{
		"x-amz-tagging: owners=a,b&retention=short":         "PUT /lake/key",
		"x-amz-meta-list: ,a":                               "PUT /lake/key",
		"x-amz-checksum-algorithm: CRC32,SHA1":              "POST /lake/key?uploads",
		"range: bytes=0-1,5-6":                              "GET /lake/key",
		"x-amz-object-ownership: ObjectWriter,ObjectWriter": "PUT /lake",
	} {
		name, value, _ := strings.Cut(header, ": ")
		signed := testRequest{line: line, headers: []string{header}, isPresigned: true}.encode(t)
		send := func(request string) (int, [][]any) {
			conn := server.connect()
			_, err := io.WriteString(conn, request)
			require.NoError(t, err)
			return server.receive(conn, strings.Fields(line)[0]).status, store.takeCalls()
		}
		expectedStatus, expectedCalls := send(signed)
		actualStatus, actualCalls := send(strings.Replace(signed, header, name+": "+strings.Replace(value, ",", "\r\n"+name+": ", 1), 1))
		require.Equal(t, expectedStatus, actualStatus, header)
		require.Equal(t, expectedCalls, actualCalls, header)
	}
}

func TestStoredHeadersAreReturnedInASCII(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("Köln ", 40)
	headers := createPairs("x-amz-meta-city", long, "x-amz-meta-latin", "K\xf6ln", "Content-Disposition", `inline; filename="ö"`)
	store := &recordingStore{get: object.GetOutput{Info: object.Info{Headers: headers}}}
	actual := startServer(t, Config{Objects: store}).send(validRequests["GetObject"]).header
	for name, expected := range map[string]string{"x-amz-meta-city": long, "x-amz-meta-latin": "Köln"} {
		require.Regexp(t, `^=\?[ -~]+$`, actual.Get(name))
		decoded, err := new(mime.WordDecoder).DecodeHeader(actual.Get(name))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
	require.Equal(t, `inline; filename="%C3%B6"`, actual.Get("Content-Disposition"))
}

func TestReturnedMetadataCountsWithItsOriginalSize(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	for _, character := range []string{"ö", "\xf6\xf6"} {
		for count, expected := range map[int]string{maxMetadataSize/2 - 1: "", maxMetadataSize / 2: "MetadataTooLarge"} {
			returned := encodeStoredValue([]byte("x-amz-meta-ab"), []byte(strings.Repeat(character, count)))
			require.Equal(t, expected, server.send(validRequests["PutObject"].withHeaders("x-amz-meta-ab: "+string(returned))).code)
		}
	}
}

func TestEmptyVersionIDIsRefusedInReads(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Objects: &recordingStore{}})
	for _, request := range []testRequest{
		{line: "GET /lake/key?versionId="}, {line: "HEAD /lake/key?versionId="}, {line: "GET /lake/key?tagging&versionId"},
		{line: "PUT /lake/key", headers: []string{"x-amz-copy-source: lake/source?versionId="}},
	} {
		require.Equal(t, http.StatusBadRequest, server.send(request).status, request.line)
	}
}
