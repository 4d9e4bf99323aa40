package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// lateRevocation resolves a key that the reply of a shard then shows as revoked.
type lateRevocation struct{ Access }

func (lateRevocation) Confirm(access.Principal) (*topology.AccessKey, uint64, error) {
	return nil, 0, access.ErrUnknownKey
}

func TestNoResultReachesAKeyThatAShardShowsAsRevoked(t *testing.T) {
	t.Parallel()
	for _, storeErr := range []error{nil, object.ErrNoSuchKey, object.ErrNotModified, object.ErrInvalidRange} {
		server := startServer(t, Config{Objects: &recordingStore{err: storeErr}}, func(server *Server) {
			server.config.Access = lateRevocation{server.config.Access}
		})
		for name, request := range validRequests {
			actual := server.send(request)
			require.Equal(t, http.StatusForbidden, actual.status, "%s after %v", name, storeErr)
			require.NotEmpty(t, actual.header.Get("x-amz-request-id"), name)
			for header := range actual.header {
				require.Contains(t, []string{"X-Amz-Request-Id", "Content-Type", "Content-Length", "Date", "Server"}, header, name)
			}
		}
	}
}
