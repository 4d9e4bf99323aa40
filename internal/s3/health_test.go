package s3

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestHealthCheckNeedsNoCredentialsAndHidesNoKey(t *testing.T) {
	var isReady atomic.Bool
	server := startServer(t, Config{Domains: []string{"s3.test"}, CheckReady: func() error {
		if isReady.Load() {
			return nil
		}
		return errors.New("shard 7 has no leader yet")
	}})
	check := testRequest{line: "GET /_health", key: &topology.AccessKey{}}
	require.Equal(t, http.StatusServiceUnavailable, server.send(testRequest{line: "HEAD /_health", key: check.key}).status)
	isReady.Store(true)
	require.Equal(t, http.StatusOK, server.send(check).status)
	require.Equal(t, "AccessDenied", server.send(check.withHeaders("host: bucket.s3.test")).code)
}
