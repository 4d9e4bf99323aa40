package writer_test

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/topology"
)

func setStolenPercents(gateway *extenttest.Node, percentsByNode map[*extenttest.Node]uint32) {
	percents := make(map[uint32]uint32)
	for node, percent := range percentsByNode {
		percents[node.View.SelfID()] = percent
	}
	gateway.View.SetLiveness(&topology.Liveness{StolenCpuPercents: percents})
}

// listUsedNodes writes to 40 extents, and returns the names of the nodes with their copies.
func listUsedNodes(cluster *extenttest.Cluster, gateway *extenttest.Node) []string {
	names := make(map[string]bool)
	for range 40 {
		for _, disk := range gateway.Write(100).Segments[0].Disks {
			names[cluster.GetOwner(disk).Name] = true
		}
		gateway.Writer.RotateExtents()
		time.Sleep(50 * time.Millisecond)
	}
	return slices.Sorted(maps.Keys(names))
}

func TestNewExtentsAvoidTheThirdOfAZoneWithTheMostStolenCPU(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := extenttest.StartWithZoneSize(t, 6)
		gateway, second, third := cluster.Nodes[0], cluster.GetZone("b"), cluster.GetZone("c")
		setStolenPercents(gateway, map[*extenttest.Node]uint32{
			gateway: 60, second[0]: 15, second[1]: 20, third[0]: 50, third[1]: 50, third[2]: 50, third[3]: 40, third[4]: 70,
		})
		gateway.StartWriter(writer.Config{})
		require.Equal(t, []string{"a1", "b1", "b3", "b4", "b5", "b6", "c2", "c3", "c4", "c6"}, listUsedNodes(cluster, gateway))
	})
}

func TestWriterLeavesAnExtentOnceANodeHasLostMuchCPU(t *testing.T) {
	t.Parallel()
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		first := gateway.Write(100)
		starved := cluster.GetOwner(first.Segments[0].Disks[0])
		setStolenPercents(gateway, map[*extenttest.Node]uint32{starved: 30})
		require.Equal(t, first.GetExtent(), gateway.Write(100).GetExtent())
		setStolenPercents(gateway, map[*extenttest.Node]uint32{starved: 35})
		time.Sleep(2 * time.Second) // The allocator creates standbys without the node.
		require.NotContains(t, listUsedNodes(cluster, gateway), starved.Name)
	})
}
