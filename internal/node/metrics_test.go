package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestNodeThatHasNotJoinedExportsTheMetricsOfItsAlerts(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		config, registry := cluster.newConfig("a1"), prometheus.NewRegistry()
		config.Disks, config.JournalDisk = config.Disks[:1], nil // All memory disks have the same path label.
		config.Registerer, config.Gatherer = registry, registry
		require.Error(t, cluster.startNode(config).CheckReady())
		families, err := registry.Gather()
		require.NoError(t, err)
		var names []string
		for _, family := range families {
			names = append(names, family.GetName())
		}
		require.Subset(t, names, []string{
			"tyto_node_heartbeats_total", "tyto_node_disk_failed", "tyto_node_disk_total_inodes", "tyto_node_disk_available_inodes",
		})
	})
}
