package writer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestFullZoneGetsNoFifthCopy(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cluster.SetDiskState(topology.DiskState_DISK_STATE_FULL, 1, 2, 3, 4, 5, 6)
		require.Len(t, gateway.Write(100).Segments[0].Disks, extent.Replicated.WriteCopyCount)
	})
}
