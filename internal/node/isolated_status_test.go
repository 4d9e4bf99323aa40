package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
)

func TestStatusOfAnIsolatedNodeSaysThatTheOthersMayServe(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		controller := cluster.getControllerName()
		isolated := nineNodes[(slices.Index(nineNodes, controller)+1)%len(nineNodes)]
		minority := []string{isolated, "g1"}
		cluster.network.Partition(minority, slices.DeleteFunc(slices.Clone(nineNodes), func(name string) bool { return name == isolated }))
		time.Sleep(2 * journal.LostShardDelay)
		for _, name := range minority {
			_, err := admin.GetStatus(t.Context(), cluster.nodes[name])
			require.Error(t, err)
			require.Regexp(t, "^this node cannot reach the controller, and may be cut off.*on the other nodes", err.Error())
		}
		status, err := admin.GetStatus(t.Context(), cluster.nodes[controller])
		require.NoError(t, err)
		require.Contains(t, status.Problems, "down: "+isolated)
	})
}
