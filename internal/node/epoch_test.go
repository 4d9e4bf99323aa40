package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestEpochAdvancesWhileTheControllerKeepsChanging(t *testing.T) {
	const epochInterval, handoverInterval, epochCount = 15 * time.Second, 5 * time.Second, 3
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		startedAt := time.Now()
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.EpochInterval = epochInterval
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		getEpoch := func() uint32 { return cluster.nodes["c3"].services.Load().view.Snapshot().Epoch }
		firstEpoch := getEpoch()
		for deadline := time.Now().Add(epochCount * epochInterval); time.Now().Before(deadline); time.Sleep(handoverInterval) {
			require.LessOrEqual(t, getEpoch(), 1+uint32(time.Since(startedAt)/epochInterval), "an epoch was shorter than epochInterval")
			for _, running := range cluster.nodes {
				if root := running.GetStore().Replica(topology.RootShardID); root.LeaderTerm() != 0 {
					require.NoError(t, root.TransferLeadership(t.Context(), 0))
					break
				}
			}
		}
		require.InDelta(t, firstEpoch+epochCount, getEpoch(), 1)
	})
}

func TestEpochAdvancesWhileAllNodesKeepRestarting(t *testing.T) {
	const epochInterval, uptime = 30 * time.Second, 15 * time.Second
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		startedAt := time.Now()
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.EpochInterval = epochInterval
			cluster.startNode(config)
		}
		for range 5 {
			time.Sleep(uptime)
			require.LessOrEqual(t, cluster.getView("c3").Snapshot().Epoch, 1+uint32(time.Since(startedAt)/epochInterval))
			cluster.startNodes(cluster.stopNodes(nineNodes))
		}
		time.Sleep(uptime)
		require.GreaterOrEqual(t, cluster.getView("c3").Snapshot().Epoch, uint32(2))
	})
}
