package s3

import (
	"bufio"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

// slowCopyStore's copies transfer until they receive a result, or report that their context has ended.
type slowCopyStore struct {
	recordingStore
	results  chan error
	canceled chan struct{}
}

var (
	longCopyOutput = object.WriteOutput{VersionID: "new", SourceVersionID: "old", Encryption: object.EncryptionMasterKey}
	// errOtherVersion makes a copy succeed with another version ID than it has announced.
	errOtherVersion = errors.New("the copy has another version ID")
)

func (s *slowCopyStore) CopyObject(ctx context.Context, input object.CopyInput) (object.WriteOutput, error) {
	if err := input.Source.CheckTransfer(longCopyOutput); err != nil {
		return object.WriteOutput{}, err
	}
	input.Source.OnTransferStart()
	select {
	case err := <-s.results:
		if errors.Is(err, errOtherVersion) {
			return object.WriteOutput{VersionID: "other"}, nil
		}
		return longCopyOutput, err
	case <-ctx.Done():
		close(s.canceled)
		return object.WriteOutput{}, ctx.Err()
	}
}

// startLongCopy returns once the status of a copy that is still running has arrived.
func startLongCopy(t *testing.T) (*slowCopyStore, *testServer, net.Conn, io.Reader) {
	t.Parallel()
	store := &slowCopyStore{results: make(chan error, 1), canceled: make(chan struct{})}
	server := startServer(t, Config{Objects: store})
	conn := server.start(validRequests["CopyObject"])
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // The connection is closed instead.
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	for name, expected := range map[string]string{versionIDHeader: "new", sourceVersionIDHeader: "old", encryptionHeader: "AES256"} {
		require.Equal(t, []string{expected}, response.Header.Values(name))
	}
	return store, server, conn, response.Body
}

func TestLongCopySendsWhiteSpaceAndThenItsResult(t *testing.T) {
	store, server, conn, body := startLongCopy(t)
	prefix := make([]byte, len(xmlDeclaration+keepalivePadding))
	_, err := io.ReadFull(body, prefix)
	require.NoError(t, err)
	require.Equal(t, xmlDeclaration+keepalivePadding, string(prefix))

	store.results <- nil
	rest, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Regexp(t, `^<CopyObjectResult .*</CopyObjectResult>$`, strings.TrimSpace(string(rest)))

	_, err = io.WriteString(conn, validRequests["DeleteObject"].encode(t))
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, server.receive(conn, http.MethodDelete).status, "the connection is reusable")
}

func TestFailedLongCopyNeverAppearsComplete(t *testing.T) {
	store, _, _, body := startLongCopy(t)
	store.results <- object.ErrUnavailable
	actual, err := io.ReadAll(body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Contains(t, string(actual), "<Code>ServiceUnavailable</Code>")
	require.Error(t, xml.Unmarshal(actual, &struct{}{}), "a decoder that stops after the root element must fail too")
}

func TestLongCopyWithAnotherVersionThanItsHeaderFails(t *testing.T) {
	store, _, _, body := startLongCopy(t)
	store.results <- errOtherVersion
	actual, err := io.ReadAll(body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Contains(t, string(actual), "<Code>ServiceUnavailable</Code>")
}

func TestLongCopyStopsWhenItsClientIsGone(t *testing.T) {
	store, _, conn, _ := startLongCopy(t)
	require.NoError(t, conn.Close())
	select {
	case <-store.canceled:
	case <-time.After(testTimeout):
		t.Fatalf("the copy is still running after %v", testTimeout)
	}
}
