package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestStatusOfAnIsolatedNodeSaysThatTheOthersMayServe(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		controller := cluster.getControllerName()
		isolated := nineNodes[(slices.Index(nineNodes, controller)+1)%len(nineNodes)]
		cluster.network.Partition([]string{isolated}, slices.DeleteFunc(slices.Clone(nineNodes), func(name string) bool { return name == isolated }))
		_, err := admin.GetStatus(t.Context(), cluster.nodes[isolated])
		require.Error(t, err)
		require.Regexp(t, "^this node cannot reach the controller, and may be cut off.*on the other nodes", err.Error())
		status, err := admin.GetStatus(t.Context(), cluster.nodes[controller])
		require.NoError(t, err)
		require.Contains(t, status.Problems, "down: "+isolated)
	})
}

func TestStatusIsCriticalBeforeTheControllerMissesTwoZones(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		controller := cluster.getControllerName()
		cluster.isolate(slices.DeleteFunc(slices.Clone(nineNodes), func(name string) bool { return name[0] != controller[0] }))
		status, err := admin.GetStatus(t.Context(), cluster.nodes[controller])
		require.NoError(t, err)
		require.Equal(t, admin.SeverityCritical, status.Findings[0].Severity, status.Findings)
	})
}
