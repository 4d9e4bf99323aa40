package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/rpc"
)

// The lost history has a higher version than the serving one, or one that the serving history has used too.
func TestMapOfALostHistoryIsReplaced(t *testing.T) {
	t.Parallel()
	for name, servingKeyCount := range map[string]int{"higher": 1, "reused": 14} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				cluster.createKey("revoked")
				snapshots := cluster.stopNodes(nineNodes)
				cluster.startNodes(snapshots)
				cluster.addGateway("g1")
				cluster.waitUntilHealthy()
				for index := range 10 {
					cluster.createKey(fmt.Sprint("lost", index))
				}
				time.Sleep(2 * minMapSaveInterval)
				lostConfig := cluster.stopNodes(nineNodes)[8]
				cluster.network.Partition([]string{"g1"}, nineNodes)

				// The machines reboot, because markers that show the rollback would make the shards wait for c3.
				for index := range snapshots {
					snapshots[index].MarkerDisk = nil
				}
				cluster.startNodes(snapshots[:8])
				cluster.addGateway("g2")
				cluster.waitUntil(cluster.nodes["a1"].CheckReady)
				cluster.revokeKey("revoked")
				for index := range servingKeyCount {
					cluster.createKey(fmt.Sprint("serving", index))
				}
				// c3 returns with its map, and without the store of the lost history.
				lostConfig.JournalDisk = snapshots[8].JournalDisk
				cluster.startNode(lostConfig)
				time.Sleep(10 * time.Second)
				cluster.network.Heal()
				time.Sleep(10 * time.Second)

				expected := cluster.getView("a1").Snapshot()
				require.Len(t, expected.AccessKeys, servingKeyCount)
				for _, name := range nineNodes {
					require.True(t, expected.EqualVT(cluster.getView(name).Snapshot().Map), name)
					key, err := cluster.nodes[name].findAccessKey("revoked")
					require.NoError(t, err)
					require.Nil(t, key, name)
				}
				// The gateway joined in the lost history, and its ID is another node's.
				requireRefusal(t, cluster.nodes["g1"], "lost its entry")
			})
		})
	}
}

// A node with the lost map can raise the fence watermarks of the restored shards until that map is replaced.
func TestWritesSucceedAfterARollbackOfManyEpochs(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		snapshots := cluster.stopNodes(nineNodes)
		var configs []Config
		for _, config := range snapshots {
			config.EpochInterval = time.Millisecond
			configs = append(configs, config)
		}
		cluster.startNodes(configs)
		// The map now changes more often than repair scans it, so the status is healthy only by chance.
		for _, running := range cluster.nodes {
			cluster.waitUntil(running.CheckReady)
		}
		for cluster.getView("a1").Snapshot().Epoch < 80 {
			time.Sleep(time.Second)
		}
		lostEpoch := cluster.getView("a1").Snapshot().Epoch
		time.Sleep(time.Second)

		configs = cluster.stopNodes(nineNodes)
		for index, snapshot := range snapshots {
			configs[index].JournalDisk, configs[index].EpochInterval = snapshot.JournalDisk, 0
		}
		cluster.startNodes(configs)
		cluster.waitUntilHealthy()
		require.NoError(t, cluster.nodes["a1"].services.Load().metadataClient.FenceEpochs(t.Context(), nil, lostEpoch))
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "value"))
	})
}

// No storage node has the lost map, so the controller learns of its epoch from the heartbeat of a gateway.
func TestEpochSkipsPastALostMapThatOnlyAHeartbeatReports(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		gateway := cluster.nodes["g1"]
		heartbeat, lost := gateway.services.Load().describeNode(), cluster.getView("g1").Snapshot().CloneVT()
		lost.Version, lost.Epoch = lost.Version+1000, lost.Epoch+200
		heartbeat.Registration.NodeId, heartbeat.MapVersion, heartbeat.OldestEpoch = cluster.getView("g1").SelfID(), lost.Version, lost.Epoch
		cluster.waitUntil(func() error {
			for _, name := range nineNodes { // All but the controller refuse it.
				_, _ = rpc.NewMethod[control.HeartbeatRequest, control.HeartbeatResponse](0x0401, rpc.ClassControl).
					Call(t.Context(), gateway.transport, name, heartbeat)
			}
			if version := cluster.getView("a1").Snapshot().Version; version <= lost.Version {
				return fmt.Errorf("map version %d does not supersede %d", version, lost.Version)
			}
			return nil
		})
		require.Greater(t, cluster.getView("a1").Snapshot().Epoch, lost.Epoch)
	})
}

// The fence is that of a node that was absent from the rebuild, and whose map is 200 epochs ahead of the survivors'.
func TestWritesSucceedAfterAFenceFromAMapThatARebuildHasLost(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		lostEpoch := cluster.getView("a1").Snapshot().Epoch + 200
		cluster.isolate(secondGroup)
		cluster.forceRecovery("c3")
		cluster.network.Heal()
		cluster.runFor(10 * time.Second)
		require.NoError(t, cluster.nodes["a1"].services.Load().metadataClient.FenceEpochs(t.Context(), nil, lostEpoch))
		time.Sleep(3 * time.Second)
		require.NoError(t, cluster.putObject("c3", "bucket", "key", "value"))
		require.Greater(t, cluster.getView("c3").Snapshot().Epoch, lostEpoch)
	})
}
