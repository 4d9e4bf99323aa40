package extent

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func newEvenSnapshot(nodesPerZone, disksPerNode int, sharesDevice bool) *topology.Snapshot {
	clusterMap := &topology.Map{}
	for index := range topology.ZoneCount * nodesPerZone {
		node := &topology.Node{Id: topology.NodeID(index + 1), Zone: fmt.Sprint("zone", index/nodesPerZone)}
		for range disksPerNode {
			clusterMap.LastDiskId++
			disk := &topology.Disk{Id: clusterMap.LastDiskId}
			if node.Disks = append(node.Disks, disk); sharesDevice {
				disk.DeviceIds = []string{"sda"}
			}
		}
		clusterMap.Nodes = append(clusterMap.Nodes, node)
	}
	return topology.NewSnapshot(clusterMap)
}

func TestEveryCodeSurvivesAZoneAndTwoDisksOrANode(t *testing.T) {
	for _, test := range []struct {
		nodesPerZone, disksPerNode int
		sharesDevice               bool
		expected                   string
	}{
		{1, 12, false, ""}, {2, 1, false, ""}, {3, 1, false, "2+4"}, {3, 2, true, "2+4"}, {2, 2, false, "4+5"},
		{3, 2, false, "8+7"}, {3, 12, false, "8+7"}, {4, 2, false, "12+9"}, {8, 2, true, "12+9"}, {40, 12, false, "12+9"},
	} {
		snapshot := newEvenSnapshot(test.nodesPerZone, test.disksPerNode, test.sharesDevice)
		if test.expected == "" {
			require.Zero(t, GetFragmentsPerZone(snapshot), "%+v", test)
			continue
		}
		set := NewFragmentSet(&Row{Id: 1, Length: Alignment}, GetFragmentsPerZone(snapshot))
		fragments := set.ChooseFragments(snapshot, nil, nil, func(*topology.Node, *topology.Disk) int { return 0 })
		require.True(t, set.IsFullyPlaced(snapshot, fragments), "%+v", test)
		require.False(t, set.IsFullyPlaced(snapshot, fragments[1:]), "%+v", test)
		for _, zone := range snapshot.Zones {
			remaining := FilterFragments(fragments, func(disk topology.DiskID) bool { return findNode(snapshot, disk).Zone != zone })
			require.Equal(t, 3, set.CountCopies(snapshot, remaining), "%+v", test)
			for _, node := range snapshot.Nodes {
				lostCount := len(FilterFragments(remaining, func(disk topology.DiskID) bool { return findNode(snapshot, disk) == node }))
				require.LessOrEqual(t, lostCount, min(2, (set.GetFragmentCount()/3+test.nodesPerZone-1)/test.nodesPerZone), "%+v", test)
			}
		}
		require.Equal(t, test.expected, fmt.Sprintf("%d+%d", set.DataCount, set.ParityCount))
	}
}

func TestFragmentNamesDescribeTheirSets(t *testing.T) {
	file := &FragmentFile{Set: &FragmentSet{ExtentId: 0xab, Attempt: 1 << 63, DataCount: 8, ParityCount: 7, Length: 8192}, Index: 14}
	require.Equal(t, "00000000000000ab-8000000000000000-8192-8+7.14", file.GetName())
	for _, file.IsPartial = range []bool{false, true} {
		require.True(t, file.EqualVT(ParseFragmentName(file.GetName())))
	}
	const prefix = "00000000000000ab-8000000000000000-"
	for _, name := range []string{"", "00000000000000ab", prefix + "8192-8+7.15", prefix + "8192-0+3.1", prefix + "0-8+7.1", prefix + "8192-8+7.1.old", prefix + "8192-8+7.01"} {
		require.Nil(t, ParseFragmentName(name), name)
	}
}

func TestI19SectorsVerifyOnlyUnderTheirOwnNameAndOffset(t *testing.T) {
	file := &FragmentFile{Set: &FragmentSet{ExtentId: 1, Attempt: 2, DataCount: 8, ParityCount: 7, Length: 1 << 20}, Index: 3}
	expected := bytes.Repeat([]byte{1, 2, 3}, SectorContentSize)
	sectors := file.AppendSectors(nil, SectorContentSize, expected)
	actual, err := file.ExtractContent(bytes.Clone(sectors), SectorContentSize)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = file.ExtractContent(bytes.Clone(sectors), 0)
	require.ErrorIs(t, err, ErrCorrupt)
	for index, change := range []func(*FragmentFile){
		func(f *FragmentFile) { f.Index++ }, func(f *FragmentFile) { f.Set.ExtentId++ }, func(f *FragmentFile) { f.Set.Attempt++ },
		func(f *FragmentFile) { f.Set.Length++ }, func(f *FragmentFile) { f.Set.DataCount++ }, func(f *FragmentFile) { f.Set.ParityCount++ },
	} {
		other := file.CloneVT()
		change(other)
		_, err = other.ExtractContent(bytes.Clone(sectors), SectorContentSize)
		require.ErrorIs(t, err, ErrCorrupt, "change %d", index)
	}
}
