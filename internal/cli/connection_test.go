package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestEmptyClusterIDIsRefused(t *testing.T) {
	t.Setenv(tokenVariable, "")
	command := newRootCommand()
	command.SetArgs([]string{"key", "list", "--cluster-id", ""})
	require.ErrorContains(t, command.Execute(), "--cluster-id is empty")
}

// memberBackend is a node of the cluster "actual" that has only its map.
type memberBackend struct{ admin.Backend }

func (memberBackend) GetInspector() (admin.Inspector, error) {
	return admin.Inspector{View: topology.NewView(1, &topology.Map{ClusterId: "actual"})}, nil
}

func TestConsoleChecksTheClusterID(t *testing.T) {
	token := strings.Repeat("token", 10)
	t.Setenv(tokenVariable, token)
	server := httptest.NewServer(admin.NewHandler(admin.Config{Backend: memberBackend{}, Token: token}))
	defer server.Close()
	var output strings.Builder
	runConsole := func(clusterID string) error {
		command := newRootCommand()
		command.SetOut(&output)
		command.SetArgs([]string{"console", "--admin", server.URL, "--cluster-id", clusterID})
		return command.Execute()
	}
	require.ErrorContains(t, runConsole("other"), "the node belongs to cluster actual")
	require.Empty(t, output.String())
	require.NoError(t, runConsole("actual"))
	require.Contains(t, output.String(), admin.DeriveConsolePassword(token))
}

func TestClusterIDIsCheckedOnANodeThatIgnoresTheHeader(t *testing.T) {
	t.Setenv(tokenVariable, strings.Repeat("token", 10))
	var keyCount atomic.Int64
	var hasController atomic.Bool
	// Release b42705b has these routes, and no /v1/cluster.
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		if !hasController.Load() {
			http.Error(writer, "no controller", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(writer, `{"cluster_id": "actual"}`)
	})
	routes.HandleFunc("POST /v1/keys", func(writer http.ResponseWriter, _ *http.Request) {
		keyCount.Add(1)
		fmt.Fprint(writer, "{}")
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	createKey := func(clusterID string) error {
		command := newRootCommand()
		command.SetOut(io.Discard)
		command.SetArgs([]string{"key", "create", "name", "--admin", server.URL, "--cluster-id", clusterID})
		return command.Execute()
	}
	require.ErrorContains(t, createKey("actual"), "no controller")
	hasController.Store(true)
	require.ErrorContains(t, createKey("other"), "the node belongs to cluster actual")
	require.ErrorContains(t, createKey(" \t"), "--cluster-id is empty")
	require.Zero(t, keyCount.Load())
	require.NoError(t, createKey("actual"))
	require.EqualValues(t, 1, keyCount.Load())
}

func TestCommandDoesNotReachAnOlderNodeThatTakesTheAddressAfterTheCheck(t *testing.T) {
	token := strings.Repeat("token", 10)
	t.Setenv(tokenVariable, token)
	newOlderNode := func(clusterID string) http.Handler {
		routes := http.NewServeMux()
		routes.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"cluster_id": %q}`, clusterID)
		})
		routes.HandleFunc("POST /v1/keys", func(writer http.ResponseWriter, _ *http.Request) {
			if fmt.Fprint(writer, "{}"); clusterID != "actual" {
				t.Errorf("cluster %q received the command", clusterID)
			}
		})
		return routes
	}
	// createKey replaces the node, and closes its connection, after requestCount requests.
	createKey := func(node http.Handler, requestCount int64) error {
		var servedCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handler := node
			if count := servedCount.Add(1); count == requestCount {
				writer.Header().Set("Connection", "close")
			} else if count > requestCount {
				handler = newOlderNode("other")
			}
			handler.ServeHTTP(writer, request)
		}))
		defer server.Close()
		command := newRootCommand()
		command.SetOut(io.Discard)
		command.SetArgs([]string{"key", "create", "name", "--admin", server.URL, "--cluster-id", "actual"})
		return command.Execute()
	}
	require.Error(t, createKey(admin.NewHandler(admin.Config{Backend: memberBackend{}, Token: token}), 1))
	const totalRequestCount = 5
	for requestCount := range int64(totalRequestCount) {
		require.Error(t, createKey(newOlderNode("actual"), requestCount), "requestCount=%d", requestCount)
	}
	require.NoError(t, createKey(newOlderNode("actual"), totalRequestCount))
}
