package sigv4

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

const testTrailer = "x-amz-checksum-crc32:AAAAAA=="

var streamingModes = []string{StreamingUnsignedTrailer, StreamingSigned, StreamingSignedTrailer}

// encodeChunks encodes payload independently of the code under test. The SDK's event stream signer,
// given no headers, signs the same string as an S3 chunk signature.
func encodeChunks(t testing.TB, mode string, payload []byte, chunkSize int) (*Authorization, []byte) {
	authorization, err := verifyRequest(createSignedRequest(t, mode), testSecret, testTime)
	require.NoError(t, err)
	previous, err := hex.DecodeString(authorization.signature)
	require.NoError(t, err)
	signer := v4.NewStreamSigner(sdkCredentials, "s3", testRegion, previous)

	var body []byte
	for _, chunk := range append(slices.Collect(slices.Chunk(payload, chunkSize)), nil) {
		body = fmt.Appendf(body, "%x", len(chunk))
		if mode != StreamingUnsignedTrailer {
			previous, err = signer.GetSignature(t.Context(), nil, chunk, testTime)
			require.NoError(t, err)
			body = fmt.Appendf(body, ";chunk-signature=%x", previous)
		}
		if body = append(body, "\r\n"...); chunk != nil {
			body = fmt.Appendf(body, "%s\r\n", chunk)
		}
	}
	if mode != StreamingSigned {
		body = append(body, testTrailer+"\r\n"...)
	}
	if mode == StreamingSignedTrailer {
		scope := []string{"20260304", testRegion, "s3", "aws4_request"}
		stringToSign := fmt.Sprintf("AWS4-HMAC-SHA256-TRAILER\n20260304T050607Z\n%s\n%x\n%x",
			strings.Join(scope, "/"), previous, sha256.Sum256([]byte(testTrailer+"\n")))
		result := []byte("AWS4" + testSecret)
		for _, message := range append(scope, stringToSign) {
			mac := hmac.New(sha256.New, result)
			mac.Write([]byte(message))
			result = mac.Sum(nil)
		}
		body = fmt.Appendf(body, "x-amz-trailer-signature:%x\r\n", result)
	}
	return authorization, append(body, "\r\n"...)
}

func TestChunkReaderDecodesEveryMode(t *testing.T) {
	for _, mode := range streamingModes {
		for _, size := range []int{0, 1, 999, 1000, 5001} {
			expected := bytes.Repeat([]byte("0\r\n"), size)[:size]
			authorization, body := encodeChunks(t, mode, expected, 1000)
			for _, source := range []io.Reader{
				iotest.OneByteReader(bytes.NewReader(body)), iotest.DataErrReader(bytes.NewReader(body)),
			} {
				reader := NewChunkReader(source, authorization)
				require.NoError(t, iotest.TestReader(reader, expected), "%s, %d bytes", mode, size)
				if mode != StreamingSigned {
					require.Equal(t, []Field{{"x-amz-checksum-crc32", "AAAAAA=="}}, reader.Trailers())
				}
			}
		}
	}
}

func TestChunkReaderRefusesTruncatedBody(t *testing.T) {
	for _, mode := range streamingModes {
		authorization, body := encodeChunks(t, mode, []byte("first second"), 6)
		for length := range bytes.LastIndex(body, []byte("second")) + len("second\r\n0\r\n") {
			_, err := io.ReadAll(NewChunkReader(bytes.NewReader(body[:length]), authorization))
			require.ErrorIs(t, err, io.ErrUnexpectedEOF, "%s, %d bytes", mode, length)
		}
	}
}

func TestChunkReaderRefusesAlteredBody(t *testing.T) {
	for _, test := range []struct {
		old, replacement string
		expected         error
	}{
		{"first", "fixed", ErrSignatureMismatch},
		{"AAAAAA==", "AAAAAB==", ErrSignatureMismatch},
		{trailerSignature, "x-amz-other", ErrSignatureMismatch},
		{"\r\n0;chunk-signature=", "\r\n0;chunk-signature=0", ErrSignatureMismatch},
		{"6;", "5;", ErrMalformedChunk},
		{"6;", "-6;", ErrMalformedChunk},
		{"6;", strings.Repeat("0", maxLineLength) + "6;", ErrMalformedChunk},
		{testTrailer, strings.Repeat("a:b\r\n", maxTrailerLines), ErrMalformedChunk},
	} {
		authorization, body := encodeChunks(t, StreamingSignedTrailer, []byte("first second"), 6)
		altered := strings.Replace(string(body), test.old, test.replacement, 1)
		_, err := io.ReadAll(NewChunkReader(strings.NewReader(altered), authorization))
		require.ErrorIs(t, err, test.expected, "%q replaced", test.old)
	}
}

// FuzzChunkReader checks that a signed body decodes to the signed payload or fails.
func FuzzChunkReader(f *testing.F) {
	expected := []byte("first second third")
	var authorizations []*Authorization
	for _, mode := range streamingModes {
		authorization, body := encodeChunks(f, mode, expected, 6)
		authorizations = append(authorizations, authorization)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, authorization := range authorizations {
			actual, err := io.ReadAll(NewChunkReader(bytes.NewReader(body), authorization))
			require.LessOrEqual(t, len(actual), len(body))
			if err == nil && authorization.PayloadHash != StreamingUnsignedTrailer {
				require.Equal(t, expected, actual)
			}
		}
	})
}
