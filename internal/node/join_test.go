package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestDefaultNameOfAnotherNodeGetsASuffix(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		startWithoutName := func(config Config) *topology.Node {
			config.Name = ""
			cluster.waitUntil(cluster.startNode(config).CheckReady)
			time.Sleep(time.Second) // The seeds receive the map.
			return cluster.getView(config.ListenAddress).Self()
		}
		original := cluster.getView("b2").Self()
		cluster.stopNode("b2")
		require.Equal(t, original.Id, startWithoutName(cluster.newConfig("b2")).Id, "empty disks at the node's address")

		config := cluster.stopNode("b2")
		require.Equal(t, "b2-2", startWithoutName(cluster.newGatewayConfig("b2")).Name, "a gateway at a stopped node's address")
		cluster.nodes["b2"].Close()
		require.Equal(t, "b2-2", startWithoutName(cluster.newGatewayConfig("b2")).Name, "the gateway's restart")
		cluster.nodes["b2"].Close()

		config.ListenAddress = "moved"
		require.Equal(t, original.Id, startWithoutName(config).Id)
		added := startWithoutName(cluster.newConfig("b2"))
		require.Equal(t, "b2-3", added.Name, "a new node at a moved node's former address")
		require.Equal(t, added.Id, startWithoutName(cluster.stopNode("b2")).Id)
	})
}

func TestSeedsThatAllLostTheirDisksRejoin(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		startEmpty := func(names []string) {
			for _, name := range names {
				config := cluster.newConfig(name)
				config.Join = zoneA
				cluster.startNode(config)
			}
		}
		startEmpty(nineNodes)
		expected := cluster.waitUntilHealthy().ClusterID
		cluster.stopNodes(zoneA)
		startEmpty(zoneA)
		cluster.waitUntilHealthy()
		require.Equal(t, expected, cluster.getView("a1").Snapshot().ClusterId)
	})
}

func TestNewSeedsJoinThroughOneMember(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range []string{"b4", "c4"} {
			config := cluster.newConfig(name)
			config.Join = []string{"a1", "b4", "c4"}
			cluster.startNode(config)
		}
		cluster.waitUntil(cluster.nodes["b4"].CheckReady)
		cluster.waitUntil(cluster.nodes["c4"].CheckReady)
	})
}

func TestGatewayForgetsItsBucketsAfterARestoreOfAllStorageNodes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		snapshots := cluster.stopNodes(nineNodes)
		cluster.startNodes(snapshots)
		cluster.waitUntilHealthy()
		require.NoError(t, cluster.getObjects("g1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("g1", "bucket", "key", "before"))

		cluster.stopNodes(nineNodes)
		cluster.startNodes(snapshots)
		time.Sleep(30 * time.Second)
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("g1", "bucket", "key", "after"))
		require.Equal(t, "after", cluster.getContentOrError("a1", "bucket", "key"))
	})
}
