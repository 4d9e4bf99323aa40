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
	"github.com/tyto-store/tyto/internal/object"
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

// loseReplicas writes an object through a gateway, stops all nodes, and deletes the object's replicas. If sparesOne, one
// node keeps its replica and stays down, and its name is returned. The others start again.
func (c *testCluster) loseReplicas(isExtentClosed, sparesOne bool) (holder string) {
	c.addGateway("a9")
	require.NoError(c.t, c.getObjects("a9").CreateBucket(c.t.Context(), "bucket"))
	require.NoError(c.t, c.putObject("a9", "bucket", "key", strings.Repeat("x", 100_000)))
	time.Sleep(2 * time.Second)
	if !isExtentClosed {
		c.network.Partition([]string{"a9"}, nineNodes)
	}
	c.nodes["a9"].Close()
	configs := c.stopNodes(nineNodes)
	c.network.Heal()
	for _, config := range configs {
		removals := listReplicaRemovals(c.t, config)
		if sparesOne && holder == "" && len(removals) > 0 {
			holder = config.Name
			continue
		}
		for _, removeReplica := range removals {
			require.NoError(c.t, removeReplica())
		}
		c.startNode(config)
	}
	c.startNode(c.configs["a9"])
	return holder
}

func TestDecommissionRefusesADownNodeWithTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, isExtentClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed=", isExtentClosed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				holder := cluster.loseReplicas(isExtentClosed, true)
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
					require.Regexp(t, "start every node that is down.* delete only the objects that 'tyto lost'", response.Body.String())
					return nil
				})
			})
		})
	}
}

func TestLossOfEveryReplicaOfAnOpenExtentIsReportedUntilItsObjectIsOverwritten(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		getStatus := func() *admin.Status {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			require.NoError(t, err)
			return status
		}
		cluster.loseReplicas(false, false)
		time.Sleep(time.Minute)
		_, err := cluster.getObjects("a1").GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: "key"})
		require.Error(t, err)
		require.EqualValues(t, 1, getStatus().Redundancy.UnrecoverableExtents)
		require.False(t, getStatus().Healthy)

		require.NoError(t, cluster.putObject("a1", "bucket", "key", "new"))
		cluster.waitUntilHealthy()
	})
}
