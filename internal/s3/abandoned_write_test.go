package s3

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/knownissue"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/object"
)

type fixedWallClock struct {
	clock.System
	wall time.Time
}

func (c fixedWallClock) Wall() time.Time { return c.wall }

// retryingStore polls for a cancellation for retryDuration, as a commit does while its shard has no leader.
type retryingStore struct {
	recordingStore
	retryDuration time.Duration
}

func (s *retryingStore) DeleteObject(ctx context.Context, _ string, _ object.Deletion) (err error) {
	for deadline := time.Now().Add(s.retryDuration); err == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		err = metadataclient.CheckCancellation(ctx)
	}
	return cmp.Or(err, s.record(err))
}

func TestWriteIsCanceledOnlyWithAClosedConnectionAndAnOldSignature(t *testing.T) {
	for _, test := range []struct {
		age, retryDuration time.Duration
		isHalfClosed       bool
		expectedCode       string
	}{
		{time.Minute, 200 * time.Millisecond, false, ""},
		{maxHalfClosedAge - time.Millisecond, 200 * time.Millisecond, true, ""},
		{maxHalfClosedAge, testTimeout, true, "ServiceUnavailable"},
		{-maxHalfClosedAge, testTimeout, true, "ServiceUnavailable"},
	} {
		signedAt := time.Now().Truncate(time.Second)
		server := startServer(t, Config{Objects: &retryingStore{retryDuration: test.retryDuration}},
			func(server *Server) { server.config.Clock = fixedWallClock{wall: signedAt.Add(test.age)} })
		conn := server.start(testRequest{line: "DELETE /lake/key", signedAt: signedAt})
		if test.isHalfClosed {
			require.NoError(t, conn.CloseWrite())
		}
		require.Equal(t, test.expectedCode, server.receive(conn, "DELETE").code, "%+v", test)
	}
}

func TestKnownIssueWriteThatIsAbandonedWithinTwoSecondsCommits(t *testing.T) {
	signedAt, store := time.Now().Truncate(time.Second), &retryingStore{retryDuration: 200 * time.Millisecond}
	server := startServer(t, Config{Objects: store}, func(server *Server) { server.config.Clock = fixedWallClock{wall: signedAt.Add(time.Second)} })
	require.NoError(t, server.start(testRequest{line: "DELETE /lake/key", signedAt: signedAt}).Close())
	var calls [][]any
	require.Eventually(t, func() bool { calls = store.takeCalls(); return len(calls) > 0 }, testTimeout, time.Millisecond)
	var violation error
	if cancellation := calls[0][0]; cancellation == nil {
		violation = errors.New("the write was committed after its client had disconnected")
	}
	knownissue.ExpectFailure(t, violation)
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
