package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestInspectFailsIfAnExtentHasNoIntactReplica(t *testing.T) {
	t.Setenv(tokenVariable, strings.Repeat("t", 52))
	for _, lastResult := range []string{"ok", "corrupt", "missing", "unreachable"} {
		response, err := json.Marshal(admin.Inspection{Extents: []admin.InspectedExtent{
			{ID: "first", Replicas: []admin.InspectedReplica{{Checksums: "ok"}}},
			{ID: "second", Replicas: []admin.InspectedReplica{{Checksums: "corrupt"}, {Checksums: lastResult}}},
		}})
		require.NoError(t, err)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(response) }))
		t.Cleanup(server.Close)
		for _, format := range []string{"--json=false", "--json=true"} {
			var output strings.Builder
			command := newRootCommand()
			command.SetOut(&output)
			command.SetArgs([]string{"inspect", "bucket/key", format, "--admin", server.URL})
			if err := command.Execute(); lastResult == "ok" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "extent second")
			}
			require.Contains(t, output.String(), "first")
		}
	}
}
