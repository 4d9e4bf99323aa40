package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestDecommissionWaitsForUnresolvedState(t *testing.T) {
	t.Parallel()
	reports := newReports("a1")
	down, running, other := reports.Map.Nodes[0], reports.Map.Nodes[1], reports.Map.Nodes[2]
	reports.Map.DeletionHold = &topology.DeletionHold{Epoch: 1, UnresolvedNodes: []topology.NodeID{down.Id, running.Id}}
	require.Contains(t, findUnresolvedState(reports, running, &repair.Summary{}), "tyto release-hold")
	require.Empty(t, findUnresolvedState(reports, down, &repair.Summary{}))
	require.Empty(t, findUnresolvedState(reports, other, &repair.Summary{}))
	require.Contains(t, findUnresolvedState(reports, down, &repair.Summary{HasUncheckedRebuild: true}), "scan of all records")
	require.Contains(t, findUnresolvedState(reports, other, &repair.Summary{HasUncheckedRestart: true}), "scan of all records")
}

func TestEveryDrainWaitHasAReason(t *testing.T) {
	t.Parallel()
	require.Len(t, drainReasons, len(repair.DrainWait_name))
	require.NotContains(t, drainReasons[1:], "")
}
