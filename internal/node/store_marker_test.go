package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestStatusReportsAMarkerUntilItCanBeWrittenAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.stopNode("a1")
		config.MarkerDisk.SetFull(true)
		cluster.startNode(config)
		time.Sleep(20 * time.Second)
		status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.Len(t, status.Problems, 1)
		require.Regexp(t, "node a1 cannot write its journal marker.*no space left", status.Problems[0])

		config.MarkerDisk.SetFull(false)
		cluster.waitUntilHealthy()
		names, err := config.MarkerDisk.FS().List(config.MarkerDisk.Path())
		require.NoError(t, err)
		require.Len(t, names, 1)
	})
}
