package node

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/extent/store"
)

// listReplicaRemovals returns a function for each replica with data on the disks of config, which deletes that replica.
func listReplicaRemovals(t *testing.T, config Config) (removals []func() error) {
	for _, device := range config.Disks {
		names, err := device.FS().List(device.Join(store.DirectoryName))
		require.NoError(t, err)
		for _, name := range names {
			path := device.Join(store.DirectoryName, name)
			if info, err := device.FS().Stat(path); err == nil && info.Size() > 0 {
				removals = append(removals, func() error { return device.FS().Remove(path) })
			}
		}
	}
	return removals
}

func TestDecommissionRefusesADownNodeWithTheOnlyCopy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("a9")
		require.NoError(t, cluster.getObjects("a9").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a9", "bucket", "key", strings.Repeat("x", 100_000)))
		time.Sleep(2 * time.Second)
		cluster.nodes["a9"].Close()
		var holder string
		var returning []Config
		for _, config := range cluster.stopNodes(nineNodes) {
			removals := listReplicaRemovals(t, config)
			if holder == "" && len(removals) > 0 {
				holder = config.Name
				continue
			}
			for _, removeReplica := range removals {
				require.NoError(t, removeReplica())
			}
			returning = append(returning, config)
		}
		cluster.startNodes(returning)
		cluster.startNode(cluster.newConfig(holder[:1] + "4"))

		handler := admin.NewHandler(admin.Config{Backend: cluster.nodes["c3"], Token: "token"})
		cluster.waitUntil(func() error {
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/decommission/"+holder, nil), httptest.NewRecorder()
			request.SetBasicAuth(admin.UserName, admin.DerivePassword("token"))
			handler.ServeHTTP(response, request)
			require.NotContains(t, response.Body.String(), `"removed":true`)
			if !strings.Contains(response.Body.String(), "may have the only copy") {
				return fmt.Errorf("HTTP %d: %s", response.Code, response.Body)
			}
			return nil
		})
	})
}
