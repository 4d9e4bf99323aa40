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

func TestRankDisksFollowsAvailableBytes(t *testing.T) {
	snapshot := NewSnapshot(&Map{Nodes: []*Node{{Id: 1, Zone: "a", Disks: []*Disk{
		{Id: 1, AvailableBytes: 1 << 30}, {Id: 2, AvailableBytes: 9 << 30}, {Id: 3},
	}}}})
	firstCounts := map[DiskID]int{}
	for range 15_000 {
		firstCounts[snapshot.RankDisks("a", func(*Node, *Disk) int { return 0 })[0]]++
	}
	for id, expected := range map[DiskID]int{1: 1000, 2: 9000, 3: 5000} {
		require.InDelta(t, expected, firstCounts[id], 450, "disk %d", id)
		disk, _ := snapshot.FindDisk(id)
		require.Equal(t, id == 1, snapshot.IsLowOnSpace(disk), "disk %d", id)
	}
}
