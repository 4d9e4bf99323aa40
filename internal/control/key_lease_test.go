package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestStorageMajoritiesIntersectAndOutliveAZoneAndANode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clusterMap, isChosen := &topology.Map{}, map[topology.NodeID]bool{}
		for _, zone := range []string{"a", "b", "c"} {
			for _, registration := range newRegistrations(rapid.IntRange(3, 12).Draw(t, "zone size"), zone) {
				applyRegistration(clusterMap, registration)
				isChosen[clusterMap.LastNodeId] = rapid.Bool().Draw(t, "is chosen")
			}
		}
		require.False(t, hasStorageMajority(clusterMap, func(node topology.NodeID) bool { return isChosen[node] }) &&
			hasStorageMajority(clusterMap, func(node topology.NodeID) bool { return !isChosen[node] }))
		snapshot := topology.NewSnapshot(clusterMap)
		require.True(t, hasStorageMajority(clusterMap, func(node topology.NodeID) bool { return node != 1 && snapshot.FindNode(node).Zone != "c" }))
	})
}

func TestNewNodesDoNotOutvoteAMajorityOfAnEarlierMap(t *testing.T) {
	clusterMap := &topology.Map{}
	for index, zone := range "aaaabbbbccccabc" {
		clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: topology.NodeID(index + 1), Zone: string(zone), Disks: []*topology.Disk{{}}})
	}
	isCutOff := func(id topology.NodeID) bool { return slices.Contains([]topology.NodeID{3, 4, 7, 8, 10, 11, 12}, id) }
	isReached := func(id topology.NodeID) bool { return !isCutOff(id) }
	require.True(t, hasStorageMajority(&topology.Map{Nodes: clusterMap.Nodes[:12]}, isCutOff))
	require.True(t, hasStorageMajority(clusterMap, isReached))
	require.False(t, hasStorageMajorityOfEveryMap(clusterMap, isReached))

	for _, lostZone := range []string{"a", "b", "c"} {
		for _, lostNode := range clusterMap.Nodes {
			require.True(t, hasStorageMajorityOfEveryMap(clusterMap, func(id topology.NodeID) bool {
				return id != lostNode.Id && clusterMap.Nodes[id-1].Zone != lostZone
			}))
		}
	}
}
