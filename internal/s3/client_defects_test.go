package s3

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
)

func TestOnlyACommitOfDeltalakeAcceptsAnIdenticalVersion(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	const commit, agent = "PUT /lake/table/_delta_log/00000000000000000001.json", "user-agent: object_store/0.12.5"
	for index, request := range []testRequest{
		{line: commit, headers: []string{agent, "if-none-match: *"}},
		{line: commit, headers: []string{"user-agent: Boto3/1.43", "if-none-match: *"}},
		{line: commit, headers: []string{agent, "if-match: etag"}},
		{line: "PUT /lake/table/_delta_log/lock", headers: []string{agent, "if-none-match: *"}},
	} {
		server.send(request)
		require.Equal(t, index == 0, store.takeCalls()[0][0].(*object.PutInput).AcceptsIdenticalVersion, "%+v", request)
	}
}

func TestFailedDirectoryListingOfS3fsIsAborted(t *testing.T) {
	const directory, agent = "GET /lake?list-type=2&delimiter=%2F", "user-agent: aiobotocore/3.9.1 botocore/1.43.75"
	for _, test := range []struct {
		line, header      string
		storeErr, readErr error
	}{
		{directory, agent, object.ErrUnavailable, io.ErrUnexpectedEOF},
		{"GET /lake?versions&delimiter=%2F", agent, object.ErrUnavailable, io.ErrUnexpectedEOF},
		{directory, agent, object.ErrNoSuchBucket, nil},
		{directory, "user-agent: Boto3/1.43", object.ErrUnavailable, nil},
		{"GET /lake?list-type=2", agent, object.ErrUnavailable, nil},
	} {
		conn := startServer(t, Config{Objects: &recordingStore{err: test.storeErr}}).start(testRequest{line: test.line, headers: []string{test.header}})
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.Equal(t, test.readErr, err, "%+v", test)
		require.Equal(t, statusByCode[classifyError(test.storeErr).Code], response.StatusCode)
		require.Contains(t, string(body), "</Error>")
		_ = response.Body.Close()
	}
}

// unconfirmedAccess is that of a node that is cut off.
type unconfirmedAccess struct{ Access }

func (unconfirmedAccess) Resolve(string, string) (access.Principal, error) {
	return access.Principal{}, access.ErrKeysUnconfirmed
}

func TestListingOfS3fsIsAbortedBeforeItsAuthentication(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{}, func(server *Server) { server.config.Access = unconfirmedAccess{} })
	conn := server.start(testRequest{line: "GET /lake?list-type=2&delimiter=%2F", headers: []string{"user-agent: aiobotocore/3.9.1"}})
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
