package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeatureIsSupportedOnlyAfterEveryNodeHasCompletedItsUpgrade(t *testing.T) {
	for feature := range featureCount {
		version := feature.GetVersion()
		require.GreaterOrEqual(t, version, uint32(MinProtocolVersion), "feature %d has no version, or needs no gate", feature)
		require.LessOrEqual(t, version, uint32(ProtocolVersion), "feature %d", feature)
		for last, expected := range map[*Node]bool{
			{ProtocolVersion: 0}:                                   false,
			{ProtocolVersion: version - 1}:                         false,
			{ProtocolVersion: version, IsUpgradePending: true}:     false,
			{ProtocolVersion: version}:                             true,
			{ProtocolVersion: version + 1, IsUpgradePending: true}: true,
		} {
			clusterMap := &Map{Nodes: []*Node{{ProtocolVersion: version}, last}}
			require.Equal(t, expected, clusterMap.Supports(feature), "feature %d, node %v", feature, last)
			require.Equal(t, expected, NewSnapshot(clusterMap).Supports(feature), "feature %d, node %v", feature, last)
		}
	}
}

func TestNodeIsRetiredByItsRemovalOrByACompleteUpgrade(t *testing.T) {
	last := &Node{Id: 3, ProtocolVersion: ProtocolVersion, IsUpgradePending: true}
	clusterMap := &Map{LastNodeId: 3, Nodes: []*Node{{Id: 1, ProtocolVersion: ProtocolVersion}, last}}
	view := NewView(1, clusterMap)
	for id, expected := range map[NodeID]bool{0: false, 1: false, 2: true, 4: false} {
		require.Equal(t, expected, view.IsRetired(id, MinProtocolVersion), "node %d", id)
	}
	last.IsUpgradePending = false
	view = NewView(1, clusterMap)
	require.True(t, view.IsRetired(3, MinProtocolVersion))
	require.False(t, view.IsRetired(3, ProtocolVersion))
}
