package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

func TestRestoreWithANewerMapReplacesItsLostVoters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.putAroundSplitKey()
		snapshots := cluster.stopNodes(nineNodes)
		cluster.startNodes(snapshots)
		cluster.waitUntilHealthy()
		replaced := cluster.stopNode("b2")
		replaced.JournalDisk = disk.NewMemory()
		cluster.startNode(replaced)
		cluster.waitUntilHealthy()
		time.Sleep(time.Second) // The nodes save the map.

		index := slices.Index(nineNodes, "a2")
		snapshots[index].Disks = cluster.stopNodes(nineNodes)[index].Disks
		cluster.startNodes(snapshots)
		time.Sleep(10 * time.Second)
		cluster.requireRestoredKeys()
		restoredStore := cluster.nodes["b2"].GetStore().ID()
		for _, shard := range cluster.getView("c3").Snapshot().Shards {
			require.Contains(t, shard.Voters, restoredStore)
		}
	})
}
