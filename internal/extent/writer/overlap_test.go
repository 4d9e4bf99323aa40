package writer_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestAppendsOverlapOnlyWithProtocolVersion2(t *testing.T) {
	for version, expectedCount := range map[uint32]int{1: 1, 2: 4} {
		extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
			// This node has no replica, but may have to seal the extent.
			cluster.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[2].ProtocolVersion = version })
			first := gateway.Write(100)
			gateway.SetReceiveBlocked(true)
			wait := gateway.StartSpacedWrites(100, 100, 100, 100)
			actualCount := len(cluster.ReadReplica(first.Segments[0].Disks[0], first.GetExtent()))/extent.Alignment - 1
			gateway.SetReceiveBlocked(false)
			gateway.RequireReadable(wait()...)
			require.Equal(t, expectedCount, actualCount, "appends in flight with protocol version %d", version)
		})
	}
}

func TestEveryLaterBatchMovesToTheStandby(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				first := gateway.Write(100)
				silent := cluster.GetOwner(first.Segments[0].Disks[0])
				cluster.Network.SetPaused(silent.Name, true)
				wait := gateway.StartSpacedWrites(100, 100, 100, 100)
				if isKilled {
					silent.Kill()
					cluster.Network.Heal()
				}
				objects := wait()
				require.NotEqual(t, first.GetExtent(), objects[0].GetExtent())
				time.Sleep(2 * extent.AsyncReplicaDelay)
				for index, object := range objects {
					require.Equal(t, objects[0].GetExtent(), object.GetExtent())
					require.EqualValues(t, index*extent.Alignment, object.Segments[0].Offset)
					require.Equal(t, []int{1, 2, 2}, countDurableNodes(cluster, object))
				}
			})
		})
	}
}

func TestLaneThatIsNeverIdleLeavesItsExtent(t *testing.T) {
	causes := map[string]func(*extenttest.Cluster, []topology.DiskID){
		"rotation": func(cluster *extenttest.Cluster, _ []topology.DiskID) { cluster.Nodes[0].Writer.RotateExtents() },
		"full disk": func(cluster *extenttest.Cluster, disks []topology.DiskID) {
			cluster.SetDiskState(topology.DiskState_DISK_STATE_FULL, disks[0])
		},
		"draining asynchronous replica": func(cluster *extenttest.Cluster, _ []topology.DiskID) {
			cluster.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[0].Draining = true })
		},
	}
	for name, inject := range causes {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				first := gateway.Write(100)
				id, disks := first.GetExtent(), first.Segments[0].Disks
				cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: 25 * time.Millisecond})
				waitForEarlier := gateway.StartSpacedWrites(100, 100)
				inject(cluster, disks)
				objects := gateway.StartSpacedWrites(slices.Repeat([]int{100}, 40)...)()
				gateway.RequireReadable(append(waitForEarlier(), objects...)...)
				require.NotEqual(t, id, objects[len(objects)-1].GetExtent())
				expected := cluster.ReadReplica(disks[0], id)
				require.EqualValues(t, len(expected), cluster.GetRow(id).Length)
				require.True(t, bytes.Equal(expected, cluster.ReadReplica(disks[4], id)))
			})
		})
	}
}

func TestAsynchronousReplicaGetsFewLocalAppends(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		first := gateway.Write(100)
		asyncDisk, lengths := first.Segments[0].Disks[4], make(map[int]bool)
		require.Equal(t, gateway.Name, cluster.GetOwner(asyncDisk).Name)
		for end := time.Now().Add(5 * extent.AsyncReplicaDelay); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			gateway.Write(100)
			lengths[len(cluster.ReadReplica(asyncDisk, first.GetExtent()))] = true
		}
		require.Len(t, lengths, 5, "distinct lengths of the replica")
	})
}
