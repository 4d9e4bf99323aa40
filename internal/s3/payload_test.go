package s3

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// payloadSizes covers both sides of the boundary between buffered and streamed payloads.
var payloadSizes = []int{1, 4096, maxBufferedPayloadSize, maxBufferedPayloadSize + 1}

const testTrailer = "x-amz-checksum-crc32:AQIDBA==\r\n"

func encodeChunked(content, trailer string) string {
	return fmt.Sprintf("%x\r\n%s\r\n0\r\n%s\r\n", len(content), content, trailer)
}

func createPut(body string, headers ...string) testRequest {
	return testRequest{line: "PUT /lake/key", body: body, headers: headers}
}

func createTrailerPut(body string, decodedLength int) testRequest {
	return createPut(body, "x-amz-content-sha256: "+sigv4.StreamingUnsignedTrailer, "x-amz-trailer: x-amz-checksum-crc32",
		fmt.Sprint("x-amz-decoded-content-length: ", decodedLength))
}

func removeLength(request testRequest) testRequest {
	request.body = encodeChunked(request.body, "")
	return request.withHeaders("content-length: "+omitted, "transfer-encoding: chunked")
}

func formatHashHeader(content string) string {
	return fmt.Sprintf("x-amz-content-sha256: %x", sha256.Sum256([]byte(content)))
}

func TestEveryPayloadModeYieldsTheDecodedBytes(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, size := range payloadSizes {
		expected := strings.Repeat("0\r\n", size)[:size]
		trailerPut := createTrailerPut(encodeChunked(expected, testTrailer), size).withHeaders("content-encoding: aws-chunked")
		for index, request := range []testRequest{createPut(expected), createPut(expected, formatHashHeader(expected)), trailerPut} {
			for _, request := range []testRequest{request, removeLength(request)} {
				response := server.send(request)
				require.Equal(t, http.StatusOK, response.status, response.body)
				actual := store.takeCalls()[0][0].(*object.PutInput)
				require.Equal(t, expected, string(actual.Payload.Data))
				require.Empty(t, actual.Headers)
				require.Equal(t, []string{"", "", "AQIDBA=="}[index], response.header.Get("x-amz-checksum-crc32"))
			}
		}
	}
}

func TestInterruptedOrMismatchingPayloadIsNotCommitted(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, size := range payloadSizes {
		content := strings.Repeat("x", size)
		chunks := encodeChunked(content, testTrailer)
		for expected, requests := range map[string][]testRequest{
			"XAmzContentSHA256Mismatch": {
				createPut(content, formatHashHeader("other")), removeLength(createPut(content, formatHashHeader("other"))),
				createPut("", formatHashHeader("other")),
			},
			"IncompleteBody": {
				createPut(content, fmt.Sprint("content-length: ", size+1)),
				createPut(fmt.Sprintf("%x\r\n%s\r\n", size, content), "content-length: "+omitted, "transfer-encoding: chunked"),
				createTrailerPut(chunks, size+1), createTrailerPut(chunks, size-1), createTrailerPut(content, size),
				createTrailerPut(chunks[:strings.LastIndex(chunks, "\r\n0\r\n")], size),
			},
			"MalformedTrailerError": {
				createTrailerPut(encodeChunked(content, ""), size),
				createTrailerPut(encodeChunked(content, testTrailer+"x-amz-checksum-crc32c:AAAAAA==\r\n"), size),
				createPut(chunks, "x-amz-content-sha256: "+sigv4.StreamingUnsignedTrailer),
			},
			"SignatureDoesNotMatch": {
				createPut(encodeChunked(content, ""), "x-amz-content-sha256: "+sigv4.StreamingSigned, fmt.Sprint("x-amz-decoded-content-length: ", size)),
			},
		} {
			for index, request := range requests {
				require.Equal(t, expected, server.send(request).code, "request %d, %d bytes", index, size)
				require.Empty(t, store.takeCalls())
			}
		}
	}
	require.Eventually(t, func() bool { return server.payloadBytes.used.Load()+server.documentBytes.used.Load() == 0 }, testTimeout, time.Millisecond)
}

func TestStalledUploadTimesOut(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store, ProgressTimeout: 200 * time.Millisecond})
	for _, size := range []int{2, maxBufferedPayloadSize + 1} {
		conn := server.start(createPut("x", fmt.Sprint("content-length: ", size)))
		require.Equal(t, "RequestTimeout", server.receive(conn, http.MethodPut).code)
		require.Empty(t, store.takeCalls())
	}
}

func TestStoredHeadersAndTags(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	request := createPut("", "content-encoding: gzip, aws-chunked", "content-type: text/csv", "x-amz-meta-a: 1", "x-amz-meta-a: 2", "x-amz-meta-empty: ")
	request.line, request.isPresigned = request.line+"?X-Amz-Meta-B=%C3%A9&x-amz-tagging=k%3Dv%2Bw%26flag", true
	require.Equal(t, http.StatusOK, server.send(request).status)
	actual := store.takeCalls()[0][0].(*object.PutInput)
	require.Equal(t, createPairs("Content-Encoding", "gzip", "Content-Type", "text/csv", "x-amz-meta-a", "1,2", "x-amz-meta-empty", "", "x-amz-meta-b", "é"), actual.Headers)
	require.Equal(t, createPairs("flag", "", "k", "v w"), actual.Tags)
}

func createPairs(namesAndValues ...string) (pairs object.Pairs) {
	for index := 0; index < len(namesAndValues); index += 2 {
		pairs = object.AppendPair(pairs, namesAndValues[index], namesAndValues[index+1])
	}
	return pairs
}
