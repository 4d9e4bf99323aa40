package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// startOtherCluster starts nine more nodes with the same names and token, at addresses with the prefix "other-".
func (c *testCluster) startOtherCluster() {
	for _, name := range nineNodes {
		config := c.newConfig(name)
		config.ListenAddress, config.Join = "other-"+name, []string{"other-a1", "other-b1", "other-c1"}
		c.startNode(config)
	}
}

func TestNodeOfAnotherClusterAnswersNoRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.startOtherCluster()
		cluster.addGateway("g1")
		time.Sleep(30 * time.Second)
		bucket, err := cluster.nodes["g1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		require.NoError(t, cluster.putObject("g1", "bucket", "key", "content"))
		view := cluster.getView("g1")
		shard := view.Snapshot().FindShard(keys.EncodeObject(bucket.Id, "key")).Id
		address := view.GetAddress(view.GetLeaderHint(shard))

		cluster.network.SetPaused("g1", true)
		cluster.stopNode(address)
		moved := cluster.stopNode("other-" + address)
		moved.ListenAddress = address
		cluster.startNode(moved)
		time.Sleep(15 * time.Second)
		for name, running := range cluster.nodes {
			if store := running.GetStore(); strings.HasPrefix(name, "other-") && store != nil && cluster.nodes[address].GetStore() != nil {
				_ = store.Replica(shard).TransferLeadership(t.Context(), cluster.nodes[address].GetStore().ID()) // Only the leader succeeds.
			}
		}
		time.Sleep(200 * time.Millisecond)
		cluster.network.Heal()
		require.Equal(t, "content", cluster.getContentOrError("g1", "bucket", "key"))
	})
}

func TestNewNodeIgnoresASeedOfAnotherCluster(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.startOtherCluster()
		time.Sleep(10 * time.Second)
		cluster.stopNode("b1")
		moved := cluster.stopNode("other-b2")
		moved.ListenAddress = "b1"
		cluster.startNode(moved)
		time.Sleep(10 * time.Second)

		cluster.addGateway("g1")
		time.Sleep(2 * time.Second)
		require.Equal(t, cluster.getView("a1").Snapshot().ClusterId, cluster.getView("g1").Snapshot().ClusterId)
		require.Nil(t, cluster.getView("other-a1").Snapshot().FindNodeByName("g1"))
	})
}
