package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestRevocationThatArrivesTwiceSucceeds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		client, err := cluster.nodes["g1"].GetControlClient()
		require.NoError(t, err)
		addition := &control.ChangeRequest_AddAccessKey{AddAccessKey: &topology.AccessKey{Id: "key"}}
		require.NoError(t, client.ChangeMap(t.Context(), &control.ChangeRequest{Change: addition}))
		for _, name := range nineNodes {
			cluster.network.SetConditions("g1", name, rpc.Conditions{Duplication: 1})
		}
		revocation := &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "key"}}
		require.NoError(t, client.ChangeMap(t.Context(), revocation))
		require.ErrorContains(t, client.ChangeMap(t.Context(), revocation), "does not exist")
	})
}

func TestRevocationSucceedsIfItsReplyIsLostAsTheControllerChanges(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		cluster.createKey("key")
		client, err := cluster.nodes["g1"].GetControlClient()
		require.NoError(t, err)
		controller := cluster.getControllerName()
		cluster.network.SetConditions(controller, "g1", rpc.Conditions{Delay: 100 * time.Millisecond})
		result := make(chan error, 1)
		go func() {
			result <- client.ChangeMap(t.Context(), &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "key"}})
		}()
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(cluster.getView(controller).Snapshot().AccessKeys, func(key *topology.AccessKey) bool { return key.Id == "key" })
		}, time.Minute, time.Millisecond)
		require.Empty(t, result)
		cluster.network.SetBlocked(controller, "g1", true)
		cluster.stopNode(controller)
		require.NoError(t, <-result)
	})
}
