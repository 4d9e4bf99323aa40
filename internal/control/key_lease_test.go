package control

import (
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
