package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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
