package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

func (c *testCluster) getView(name string) *topology.View { return c.nodes[name].services.Load().view }

func (c *testCluster) putObject(name, bucket, key, content string) error {
	_, err := c.getObjects(name).PutObject(c.t.Context(), object.PutInput{
		Bucket: bucket, Key: key, Payload: object.Payload{Data: []byte(content), Size: int64(len(content))},
	})
	return err
}

// addNode returns the node's entry in the map.
func (c *testCluster) addNode(config Config) *topology.Node {
	started := c.startNode(config)
	c.waitUntil(func() error {
		_, err := started.GetObjects()
		return err
	})
	return c.getView(config.Name).Self()
}

func TestClusterRestartsAfterEveryAddressHasChanged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "content"))
		var configs []Config
		for _, name := range nineNodes {
			configs = append(configs, cluster.stopNode(name))
		}
		// Some nodes get the former address of another.
		addresses := []string{"c3", "a1", "a2", "new1", "new2", "new3", "new4", "new5", "new6"}
		for index, config := range configs {
			config.ListenAddress, config.Join = addresses[index], []string{"new1", "absent", "new6"}
			cluster.startNode(config)
		}
		for index, node := range cluster.waitUntilHealthy().Nodes {
			require.Equal(t, addresses[index], node.Address)
		}
		_, actual := cluster.readObject("new6", "bucket", "key")
		require.Equal(t, "content", string(actual))
	})
}

func TestRebuildOfTheRootShardFromOldDisksReusesNoID(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		var backups []Config
		for _, name := range []string{"a1", "a2", "b1", "b2"} {
			backups = append(backups, cluster.stopNode(name))
			cluster.startNode(cloneDisks(backups[len(backups)-1]))
		}
		cluster.waitUntilHealthy()
		// Only the gateway's map will list the gateway, and no reachable map will list c4.
		gatewayConfig := cluster.newConfig("g1")
		gatewayConfig.Disks, gatewayConfig.JournalDisk = nil, nil
		gateway := cluster.addNode(gatewayConfig)
		require.NoError(t, cluster.getObjects("g1").CreateBucket(t.Context(), "bucket"))
		cluster.network.Partition([]string{"g1"}, append([]string{"c4"}, nineNodes...))
		lostNode := cluster.addNode(cluster.newConfig("c4"))
		lostMap := cluster.getView("c4").Snapshot()
		for _, name := range append([]string{"c4"}, nineNodes...) {
			cluster.stopNode(name)
		}
		cluster.network.Heal()

		for _, config := range backups {
			cluster.startNode(config)
		}
		cluster.runFor(2 * journal.LostShardDelay)
		lostShards := cluster.callRecoverOnNode(t.Context(), "a1", admin.RecoverOptions{})
		require.NotEmpty(t, lostShards)
		for _, shard := range lostShards {
			require.True(t, shard.MayLoseWrites, "shard %d", shard.ID)
		}
		require.NoError(t, cluster.tryForcedRecovery(t.Context(), "a1"))

		added := cluster.addNode(cluster.newConfig("c5"))
		require.Greater(t, added.Id, lostNode.Id)
		require.Greater(t, added.Disks[0].Id, lostMap.LastDiskId)
		rebuiltMap := cluster.getView("c5").Snapshot()
		require.Greater(t, rebuiltMap.Version, lostMap.Version)
		require.Greater(t, rebuiltMap.Epoch, lostMap.Epoch)
		require.Equal(t, gateway.Id, rebuiltMap.FindNodeByName("g1").GetId())

		// The gateway has cached a bucket that no longer exists.
		time.Sleep(5 * time.Second)
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key", "content") })
		_, actual := cluster.readObject("g1", "bucket", "key")
		require.Equal(t, "content", string(actual))
	})
}
