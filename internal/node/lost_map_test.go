package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The lost history has a higher version than the serving one, or one that the serving history has used too.
func TestMapOfALostHistoryIsReplaced(t *testing.T) {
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
