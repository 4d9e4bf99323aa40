package node

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
)

// requestRecovery sends the request of 'tyto recover --confirm --accept-data-loss'.
func (c *testCluster) requestRecovery(name string) *httptest.ResponseRecorder {
	body := strings.NewReader(`{"confirm": true, "accept_data_loss": true}`)
	request, response := httptest.NewRequestWithContext(c.t.Context(), http.MethodPost, "/v1/recover", body), httptest.NewRecorder()
	request.SetBasicAuth(admin.UserName, admin.DerivePassword("token"))
	admin.NewHandler(admin.Config{Backend: c.nodes[name], Token: "token"}).ServeHTTP(response, request)
	return response
}

func (c *testCluster) getClosedDivergedReplicaCount(name string) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(healthCollector{c.nodes[name].services.Load()})
	families, err := registry.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		if family.GetName() == "tyto_node_closed_diverged_replicas" {
			return family.Metric[0].GetGauge().GetValue()
		}
	}
	require.FailNow(c.t, "tyto_node_closed_diverged_replicas is not exported")
	return 0
}

func TestRecoveryOfTheReturningHistoryIsRefusedUntilTheNewStoreIsSetAside(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		require.Zero(t, cluster.getClosedDivergedReplicaCount("b1"))
		config := cluster.stopNode("b1")
		journalDisk := config.JournalDisk
		config.JournalDisk = disk.NewMemory()
		cluster.startNode(config)
		time.Sleep(10 * time.Second)
		require.Positive(t, cluster.getClosedDivergedReplicaCount("b1"))
		require.Equal(t, http.StatusOK, cluster.requestRecovery("a1").Code, "a1 has not diverged")

		others := cluster.stopNodes(slices.Concat(zoneA, zoneC))
		time.Sleep(2 * journal.LostShardDelay)
		require.Contains(t, cluster.requestRecovery("b1").Body.String(), "node b1: its diverged journal store is closed")
		config = cluster.stopNode("b1")
		config.Disks, config.JournalDisk = append(config.Disks, config.JournalDisk), journalDisk
		remounted := cluster.startNode(config)
		time.Sleep(2 * journal.LostShardDelay)
		newStore := remounted.stores.ListDirectories()[0] // It has moved to the journal disk.
		for _, name := range zoneB {
			// No shard counts as lost for some seconds after b1 has opened its other store.
			cluster.waitUntil(func() error {
				response := cluster.requestRecovery(name)
				require.Nil(t, cluster.getView(name).GetIncarnation(), name)
				require.NotContains(t, response.Body.String(), `"is_rebuilt":true`, name)
				if response.Code == http.StatusOK {
					return fmt.Errorf("%s did not refuse: %s", name, response.Body)
				}
				require.Regexp(t, "node b1: .*"+newStore.GetName(), response.Body.String(), name)
				return nil
			})
		}

		config = cluster.stopNode("b1")
		require.NoError(t, config.JournalDisk.FS().Rename(newStore.GetPath(), config.JournalDisk.Join("diverged-"+newStore.GetName())))
		cluster.startNode(config)
		time.Sleep(2 * journal.LostShardDelay)
		response := cluster.requestRecovery("b1")
		require.Equal(t, http.StatusOK, response.Code, response.Body)
		cluster.startNodes(others)
		cluster.runFor(20 * time.Second)
		require.Equal(t, "version 2", cluster.getContentOrError("b1", "bucket", "manifest"))
	})
}
