package extent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

// newPlacementSnapshot has three nodes in each zone. Node n has the disks 10n+1 and 10n+2.
func newPlacementSnapshot() *topology.Snapshot {
	clusterMap := &topology.Map{}
	for id := topology.NodeID(1); id <= 9; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: id, Zone: string(rune('a' + (id-1)/3)), Disks: []*topology.Disk{{Id: 10*id + 1}, {Id: 10*id + 2}}})
	}
	return topology.NewSnapshot(clusterMap)
}

func preferLowIDs(_ *topology.Node, disk *topology.Disk) int { return int(disk.Id) }

func TestChooseWriteDisksUsesDistinctNodes(t *testing.T) {
	snapshot := newPlacementSnapshot()
	require.Equal(t, []topology.DiskID{11, 21}, Replicated.ChooseWriteDisks(snapshot, "a", preferLowIDs, true))

	snapshot.FindNode(2).Draining = true
	for _, disk := range snapshot.FindNode(3).Disks {
		disk.State = topology.DiskState_DISK_STATE_FAILED
	}
	require.Nil(t, Replicated.ChooseWriteDisks(snapshot, "a", preferLowIDs, false))
	require.Equal(t, []topology.DiskID{11, 12}, Replicated.ChooseWriteDisks(snapshot, "a", preferLowIDs, true))
}

func TestChooseWriteDisksUsesSeparateDevicesOfASharedNode(t *testing.T) {
	choose := func(deviceIDs ...[]string) []topology.DiskID {
		node := &topology.Node{Id: 1, Zone: "a"}
		for index, ids := range deviceIDs {
			node.Disks = append(node.Disks, &topology.Disk{Id: topology.DiskID(index + 1), DeviceIds: ids})
		}
		return Replicated.ChooseWriteDisks(topology.NewSnapshot(&topology.Map{Nodes: []*topology.Node{node}}), "a", preferLowIDs, true)
	}
	require.Nil(t, choose([]string{"sda"}, []string{"sda", "sdb"}))
	require.Equal(t, []topology.DiskID{1, 3}, choose([]string{"sda"}, []string{"sda"}, []string{"sdb"}))
	require.Equal(t, []topology.DiskID{2, 3}, choose([]string{"sda", "sdb"}, []string{"sda"}, []string{"sdb"}))
}

func TestChooseRepairDiskRestoresTheLayout(t *testing.T) {
	snapshot := newPlacementSnapshot()
	for _, disks := range [][]topology.DiskID{{11}, {11, 12}, {11, 21, 31, 41, 71}, {41, 51, 71, 81}} {
		for Replicated.CountPlacedCopies(snapshot, disks) < Replicated.CopyCount {
			previousCount := Replicated.CountPlacedCopies(snapshot, disks)
			disks = append(disks, Replicated.ChooseRepairDisk(snapshot, disks, preferLowIDs))
			require.Equal(t, previousCount+1, Replicated.CountPlacedCopies(snapshot, disks))
		}
		require.Len(t, groupNodesByZone(snapshot, disks), topology.ZoneCount)
	}
	excludeZoneA := func(node *topology.Node, _ *topology.Disk) int { return int(node.Id) - 4 }
	require.Zero(t, Replicated.ChooseRepairDisk(snapshot, []topology.DiskID{41, 51, 71, 81}, excludeZoneA))
}
