package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestRetriedDrainChangeSucceedsOnlyUntilALaterOne(t *testing.T) {
	node := &topology.Node{Id: 1, Name: "g1", ProtocolVersion: topology.ProtocolVersion}
	clusterMap := &topology.Map{Nodes: []*topology.Node{node}}
	applyTwice := func(change isChangeRequest_Change) *ChangeRequest {
		request := &ChangeRequest{Change: change, ExpectedChangeCount: new(node.DrainChangeCount)}
		require.NoError(t, applyChange(clusterMap, request, nil))
		require.NoError(t, applyChange(clusterMap, request, nil))
		return request
	}
	drain := applyTwice(&ChangeRequest_DrainNode{1})
	removal := &ChangeRequest{Change: &ChangeRequest_RemoveNode{1}, ExpectedChangeCount: new(node.DrainChangeCount)}
	cancellation := applyTwice(&ChangeRequest_UndrainNode{1})
	require.ErrorContains(t, applyChange(clusterMap, drain, nil), "was cancelled")
	require.False(t, node.Draining)

	applyTwice(&ChangeRequest_DrainNode{1})
	require.ErrorContains(t, applyChange(clusterMap, cancellation, nil), "has started to decommission")
	require.True(t, node.Draining)
	require.ErrorContains(t, applyChange(clusterMap, removal, nil), "has not been drained")
	applyTwice(&ChangeRequest_RemoveNode{1})
	require.Empty(t, clusterMap.Nodes)
}

func TestDrainChangesAreNotCountedDuringAnUpgrade(t *testing.T) {
	node := &topology.Node{Id: 1, ProtocolVersion: topology.FeatureChangeCounts.GetVersion() - 1}
	require.NoError(t, setDraining(&topology.Map{Nodes: []*topology.Node{node}}, 1, true, new(uint64)))
	require.True(t, node.Draining)
	require.Zero(t, node.DrainChangeCount)
}

func TestCancellationOfNoDrainRefusesADelayedOne(t *testing.T) {
	node := &topology.Node{Id: 1, Name: "g1", ProtocolVersion: topology.ProtocolVersion}
	clusterMap := &topology.Map{Nodes: []*topology.Node{node}}
	require.NoError(t, setDraining(clusterMap, 1, false, new(uint64)))
	require.ErrorContains(t, setDraining(clusterMap, 1, true, new(uint64)), "was cancelled")
	require.False(t, node.Draining)

	laterCount := node.DrainChangeCount
	require.NoError(t, setDraining(clusterMap, 1, false, new(uint64)), "the retry of the cancellation")
	require.NoError(t, setDraining(clusterMap, 1, true, &laterCount))
}
