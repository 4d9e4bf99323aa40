package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const relayedSize = 300 << 10

// measureCrossZoneBytes returns the bytes that have crossed zones since its last call.
func measureCrossZoneBytes(cluster *extenttest.Cluster) (total uint64) {
	for _, from := range cluster.Nodes {
		for _, to := range cluster.Nodes {
			if count := from.Transport.TakeTransferredBytes(to.Name); from.Name[0] != to.Name[0] {
				total += count
			}
		}
	}
	return total
}

// requireEqualWriteReplicas checks I9 at the moment of the acknowledgment.
func requireEqualWriteReplicas(t *testing.T, cluster *extenttest.Cluster, object *extenttest.Object) {
	disks, segment := cluster.GetRow(object.GetExtent()).WriteDisks, object.Segments[0]
	expected := cluster.ReadReplica(disks[0], object.GetExtent())
	require.Greater(t, uint64(len(expected)), segment.Offset+uint64(segment.Length))
	for _, disk := range disks[1:] {
		require.True(t, string(expected) == string(cluster.ReadReplica(disk, object.GetExtent())), "disk %d differs from disk %d", disk, disks[0])
	}
}

// writeToEachBulkStream returns the write disks of the extents of both append streams, whose connections are then open.
func writeToEachBulkStream(cluster *extenttest.Cluster, gateway *extenttest.Node) (disks [2][]topology.DiskID) {
	for index := range disks {
		disks[index] = cluster.GetRow(gateway.Write(relayedSize).GetExtent()).WriteDisks
	}
	return disks
}

func TestLargeAppendCrossesToEachZoneOnceUnlessANodeIsOlder(t *testing.T) {
	for version, expectedCopyCount := range map[uint32]float64{topology.ProtocolVersion: 2, topology.FeatureAppendRelay.GetVersion() - 1: 4} {
		extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
			cluster.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[8].ProtocolVersion = version })
			writeToEachBulkStream(cluster, gateway)
			measureCrossZoneBytes(cluster)
			object := gateway.Write(relayedSize)
			requireEqualWriteReplicas(t, cluster, object)
			time.Sleep(time.Second)
			require.InDelta(t, expectedCopyCount, float64(measureCrossZoneBytes(cluster))/relayedSize, 0.2)
			cluster.Nodes[4].RequireReadable(object)
		})
	}
}

func TestI9RelayedAppendWaitsForTheSecondDisk(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		writeToEachBulkStream(cluster, gateway)
		for _, node := range cluster.GetZone("b") {
			for _, other := range cluster.GetZone("b") {
				cluster.Network.SetConditions(node.Name, other.Name, rpc.Conditions{Delay: 20 * time.Millisecond})
			}
		}
		requireEqualWriteReplicas(t, cluster, gateway.Write(relayedSize))
	})
}

func TestWriterBypassesARelayThatCannotReachItsZone(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		disks := writeToEachBulkStream(cluster, gateway)
		for _, node := range cluster.Nodes[3:] {
			for _, other := range cluster.Nodes[3:] {
				cluster.Network.SetBlocked(node.Name, other.Name, node != other)
			}
		}
		for range 2 {
			startedAt := time.Now()
			object := gateway.Write(relayedSize)
			require.Less(t, time.Since(startedAt), 100*time.Millisecond)
			require.Contains(t, disks, cluster.GetRow(object.GetExtent()).WriteDisks, "the write needs no standby")
			requireEqualWriteReplicas(t, cluster, object)
			time.Sleep(10 * time.Second) // The second write finds the connections closed.
		}
	})
}
