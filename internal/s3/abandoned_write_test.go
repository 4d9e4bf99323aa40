package s3

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/object"
)

// delayedStore checks for a cancellation, as a commit does, once the caller's FIN has had time to arrive.
type delayedStore struct {
	recordingStore
	results chan error
}

func (s *delayedStore) DeleteObject(ctx context.Context, _ string, _ object.Deletion) object.DeletionResult {
	time.Sleep(200 * time.Millisecond)
	err := metadataclient.CheckCancellation(ctx)
	s.results <- err
	return object.DeletionResult{Err: err}
}

func TestWriteIsCanceledOnlyByAClosedConnection(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute} {
		for _, action := range []string{"wait", "half-close", "close"} {
			t.Run(action+","+age.String(), func(t *testing.T) {
				t.Parallel()
				store := &delayedStore{results: make(chan error, 1)}
				server := startServer(t, Config{Objects: store})
				conn := server.start(testRequest{line: "DELETE /lake/key", signedAt: time.Now().Add(-age)})
				switch action {
				case "close":
					require.NoError(t, conn.Close())
					require.ErrorIs(t, <-store.results, context.Canceled)
					return
				case "half-close":
					require.NoError(t, conn.CloseWrite())
				}
				require.Empty(t, server.receive(conn, "DELETE").code)
			})
		}
	}
}

func TestWriteWithAnUnusedBodyWaitsForItsEnd(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, request := range []testRequest{
		{line: "DELETE /lake/key"},
		{line: "PUT /lake/key", headers: []string{"x-amz-copy-source: lake/source"}},
		{line: "POST /lake/key?uploads"},
	} {
		request = request.withHeaders("content-length: "+omitted, "transfer-encoding: chunked")
		for body, expectedCode := range map[string]string{
			"0\r\n\r\n":  "",
			"1\r\nx\r\n": "IncompleteBody",
			"10001\r\n" + strings.Repeat("x", maxSmallDocumentSize+1) + "\r\n0\r\n\r\n": "MaxMessageLengthExceeded",
		} {
			request.body = body
			conn := server.start(request)
			require.NoError(t, conn.CloseWrite())
			require.Equal(t, expectedCode, server.receive(conn, "PUT").code, request.line)
			require.Equal(t, expectedCode == "", len(store.takeCalls()) > 0, request.line)
		}
	}
}
