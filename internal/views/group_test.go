package views

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func isNeverDown(topology.NodeID) bool { return false }

func TestEveryGroupOutlastsAZoneAndANode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		snapshot := topology.NewSnapshot(newMap(1 + random.IntN(40)))
		isDown, downZone, downShare := map[topology.NodeID]bool{}, string(rune('a'+random.IntN(6))), random.Float64()/3
		for _, node := range snapshot.Nodes {
			isDown[node.Id], node.Draining = node.Zone == downZone || random.Float64() < downShare, random.IntN(20) == 0
		}
		isAssigned := map[topology.NodeID]bool{}
		groups := listGroups(snapshot.Nodes, func(id topology.NodeID) bool { return isDown[id] })
		require.True(t, slices.IsSorted(groups))
		for _, group := range groups {
			countsByZone := map[string]int{}
			for _, id := range group.ListWitnesses() {
				require.False(t, isAssigned[id] || isDown[id] || snapshot.FindNode(id).Draining, "node %d of group %v", id, group)
				isAssigned[id] = true
				countsByZone[snapshot.FindNode(id).Zone]++
			}
			require.GreaterOrEqual(t, len(group.ListWitnesses())-slices.Max(slices.Collect(maps.Values(countsByZone))), 2, "group %v", group)
		}
	}
}

func TestGroupOfNineNodesMeetsEveryMajority(t *testing.T) {
	nodes := newMap(9).Nodes
	groups := listGroups(nodes, isNeverDown)
	require.Len(t, groups, 1)
	require.Len(t, groups[0].ListWitnesses(), 5)
	require.Len(t, listGroups(nodes, func(id topology.NodeID) bool { return id%3 == 0 || id == 1 }), 1)
}

func TestFailureDissolvesOnlyItsOwnGroup(t *testing.T) {
	nodes := newMap(36).Nodes
	before := listGroups(nodes, isNeverDown)
	require.Len(t, before, 12)
	after := listGroups(nodes, func(id topology.NodeID) bool { return id == 7 })
	current, obsolete := PartitionGroups(before, after)
	require.Equal(t, after, current)
	require.Equal(t, []Group{before[findOwnGroup(before, 7)]}, obsolete)
	require.Len(t, listGroups(nodes, func(id topology.NodeID) bool { return id%3 == 0 }), 6, "groups without a zone")
}

func TestNoGroupUntilEveryNodeSupportsViews(t *testing.T) {
	clusterMap := newMap(12)
	clusterMap.Nodes[11].ProtocolVersion = topology.FeatureViews.GetVersion() - 1
	groups, _ := NewPlanner(topology.NewView(1, clusterMap)).GetGroups()
	require.Empty(t, groups)
}

func TestGroupListCountsOnlyForItsShardAndIncarnation(t *testing.T) {
	newIncarnation := func(number uint64) *topology.ClusterIncarnation {
		return &topology.ClusterIncarnation{Id: &topology.IncarnationID{Number: number}}
	}
	groups := []Group{NewGroup(1, 2, 3)}
	list := NewGroupList(5, newIncarnation(1), groups)
	require.Equal(t, groups, list.ListOpenGroups(5, newIncarnation(1)))
	require.Equal(t, groups, list.ListOpenGroups(5, nil))
	require.Empty(t, list.ListOpenGroups(6, newIncarnation(1)))
	require.Empty(t, list.ListOpenGroups(5, newIncarnation(2)))
}
