package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

func TestCommandWithAClusterIDDoesNotReachAServerThatIgnoresTheHeader(t *testing.T) {
	t.Setenv(tokenVariable, strings.Repeat("token", 10))
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/keys", func(http.ResponseWriter, *http.Request) { t.Error("the server received the command") })
	server := httptest.NewServer(routes)
	defer server.Close()
	createKey := func(clusterID string) error {
		command := newRootCommand()
		command.SetOut(io.Discard)
		command.SetArgs([]string{"key", "create", "name", "--admin", server.URL, "--cluster-id", clusterID})
		return command.Execute()
	}
	require.ErrorContains(t, createKey("actual"), "HTTP 404")
	require.ErrorContains(t, createKey(" \t"), "--cluster-id is empty")
}

func TestClusterIDDefaultsToTheEnvironmentAndThenToTheFileBesideTheToken(t *testing.T) {
	token, tokenFile := strings.Repeat("token", 10), filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	server := httptest.NewServer(admin.NewHandler(admin.Config{Backend: memberBackend{}, Token: token}))
	defer server.Close()
	runConsole := func(flags ...string) error {
		command := newRootCommand()
		command.SetOut(io.Discard)
		command.SetArgs(append([]string{"console", "--admin", server.URL, "--token-file", tokenFile}, flags...))
		return command.Execute()
	}
	writeClusterID := func(content string) {
		require.NoError(t, os.WriteFile(tokenFile+clusterIDSuffix, []byte(content), 0o600))
	}
	require.NoError(t, runConsole())
	writeClusterID("\uFEFFactual\r\n")
	require.NoError(t, runConsole())
	writeClusterID("\n")
	require.ErrorContains(t, runConsole(), "token.cluster-id is empty")
	writeClusterID("other")
	require.ErrorContains(t, runConsole(), `belongs to cluster actual, expected "other"`)

	t.Setenv(clusterIDVariable, "actual")
	require.NoError(t, runConsole())
	t.Setenv(clusterIDVariable, "")
	require.ErrorContains(t, runConsole(), "TYTO_CLUSTER_ID is empty")
	t.Setenv(clusterIDVariable, "third")
	require.ErrorContains(t, runConsole(), `expected "third"`)
	require.NoError(t, runConsole("--cluster-id", "actual"))
}
