package admin

import (
	"net"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestProbePortServesNoAdminRoute(t *testing.T) {
	t.Parallel()
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return listener
	}
	adminListener, probeListener := listen(), listen()
	server := StartServer(adminListener, 64, prometheus.NewRegistry())
	defer server.Close()
	server.ServeProbes(probeListener)
	server.SetHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	getStatus := func(listener net.Listener, path string) int {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	for _, path := range []string{"/livez", "/readyz", "/metrics"} {
		require.Equal(t, http.StatusOK, getStatus(probeListener, path), path)
	}
	for _, path := range []string{"/", "/v1/keys", "/v1/status", "/debug/pprof/", "/metrics/../v1/keys"} {
		require.Equal(t, http.StatusNotFound, getStatus(probeListener, path), path)
		require.Equal(t, http.StatusOK, getStatus(adminListener, path), path)
	}
}
