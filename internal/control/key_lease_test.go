package control

import (
	"fmt"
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
		require.False(t, hasStorageMajority(buildMembership(clusterMap), func(node topology.NodeID) bool { return isChosen[node] }) &&
			hasStorageMajority(buildMembership(clusterMap), func(node topology.NodeID) bool { return !isChosen[node] }))
		snapshot := topology.NewSnapshot(clusterMap)
		require.True(t, hasStorageMajority(buildMembership(clusterMap), func(node topology.NodeID) bool { return node != 1 && snapshot.FindNode(node).Zone != "c" }))
	})
}

func TestNewNodesDoNotOutvoteAMajorityOfAnEarlierMap(t *testing.T) {
	clusterMap := &topology.Map{}
	for _, zones := range []string{"aaaabbbbccc", "c", "a", "b", "c"} {
		require.NoError(t, applyAndRecordMembership(clusterMap, func(*topology.Map) error {
			for _, zone := range zones {
				clusterMap.LastNodeId++
				clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: clusterMap.LastNodeId, Zone: string(zone), Disks: []*topology.Disk{{}}})
			}
			return nil
		}))
		clusterMap.AdvanceVersion()
	}
	hasOutdatedMajority := func(isReached func(topology.NodeID) bool) bool {
		observed := &observations{nodes: map[topology.NodeID]observedNode{}}
		for _, node := range clusterMap.Nodes {
			if isReached(node.Id) {
				observed.nodes[node.Id] = observedNode{heartbeat: &HeartbeatRequest{MapVersion: clusterMap.Version}}
			}
		}
		require.True(t, hasStorageMajority(buildMembership(clusterMap), isReached))
		return slices.ContainsFunc(clusterMap.EarlierMemberships, func(earlier *topology.Membership) bool {
			return observed.hasOutdatedMajority(earlier, earlier.LastVersion)
		})
	}
	require.True(t, hasOutdatedMajority(func(id topology.NodeID) bool { return !slices.Contains([]topology.NodeID{3, 4, 7, 8, 10, 11, 12}, id) }))

	for _, lostZone := range []string{"a", "b", "c"} {
		for _, lostNode := range clusterMap.Nodes {
			require.False(t, hasOutdatedMajority(func(id topology.NodeID) bool {
				return id != lostNode.Id && clusterMap.Nodes[id-1].Zone != lostZone
			}))
		}
	}
}

func TestGatewaysThatGainDisksDoNotOutvoteAMajorityOfAnEarlierMap(t *testing.T) {
	clusterMap := &topology.Map{}
	registerNode := func(index int, hasDisk bool) {
		registration := &Registration{Name: fmt.Sprint("node", index), Zone: string("abcaaaabbbbcccc"[index])}
		if hasDisk {
			registration.Disks = []*DiskReport{{Label: registration.Name}}
		}
		applyRegistration(clusterMap, registration)
	}
	for index := range 15 {
		registerNode(index, index >= 3)
	}
	for index := range 3 {
		require.NoError(t, applyAndRecordMembership(clusterMap, func(*topology.Map) error {
			registerNode(index, true)
			return nil
		}))
		clusterMap.AdvanceVersion()
	}
	observed := &observations{nodes: map[topology.NodeID]observedNode{}}
	for _, id := range []topology.NodeID{1, 2, 3, 4, 5, 8, 9, 12} {
		observed.nodes[id] = observedNode{heartbeat: &HeartbeatRequest{MapVersion: clusterMap.Version}}
	}
	require.False(t, observed.hasOutdatedMajority(buildMembership(clusterMap), clusterMap.Version-1))
	earliest := clusterMap.EarlierMemberships[0]
	require.True(t, observed.hasOutdatedMajority(earliest, earliest.LastVersion))
}
