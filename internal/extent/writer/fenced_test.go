package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestWriteAfterAFenceUsesNoStandbyOfAnEarlierEpoch(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		const newEpoch = 9
		gateway.StartWriter(writer.Config{})
		gateway.Write(100)
		time.Sleep(time.Second) // The writer replaces the standby that it has used.
		cluster.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Epoch = newEpoch })
		gateway.Writer.LeaveFencedExtents()
		require.EqualValues(t, newEpoch, extent.ID(gateway.Write(100).Segments[0].ExtentId).Epoch())
	})
}
