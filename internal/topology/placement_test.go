package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newPlacementSnapshot has three nodes in each zone. Node n has the disks 10n+1 and 10n+2.
func newPlacementSnapshot() *Snapshot {
	clusterMap := &Map{}
	for id := NodeID(1); id <= 9; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, &Node{Id: id, Zone: string(rune('a' + (id-1)/3)), Disks: []*Disk{{Id: 10*id + 1}, {Id: 10*id + 2}}})
	}
	return NewSnapshot(clusterMap)
}

func preferLowIDs(_ *Node, disk *Disk) int { return int(disk.Id) }

func TestChooseWriteDisksUsesDistinctNodes(t *testing.T) {
	snapshot := newPlacementSnapshot()
	require.Equal(t, []DiskID{11, 21}, snapshot.ChooseWriteDisks("a", preferLowIDs, true))

	snapshot.FindNode(2).Draining = true
	for _, disk := range snapshot.FindNode(3).Disks {
		disk.State = DiskState_DISK_STATE_FAILED
	}
	require.Nil(t, snapshot.ChooseWriteDisks("a", preferLowIDs, false))
	require.Equal(t, []DiskID{11, 12}, snapshot.ChooseWriteDisks("a", preferLowIDs, true))
}

func TestChooseRepairDiskRestoresTheLayout(t *testing.T) {
	snapshot := newPlacementSnapshot()
	for _, disks := range [][]DiskID{{11}, {11, 12}, {11, 21, 31, 41, 71}, {41, 51, 71, 81}} {
		for snapshot.CountPlacedCopies(disks) < ExtentCopies {
			previousCount := snapshot.CountPlacedCopies(disks)
			disks = append(disks, snapshot.ChooseRepairDisk(disks, preferLowIDs))
			require.Equal(t, previousCount+1, snapshot.CountPlacedCopies(disks))
		}
		require.Len(t, snapshot.groupNodesByZone(disks), ZoneCount)
	}
	excludeZoneA := func(node *Node, _ *Disk) int { return int(node.Id) - 4 }
	require.Zero(t, snapshot.ChooseRepairDisk([]DiskID{41, 51, 71, 81}, excludeZoneA))
}
