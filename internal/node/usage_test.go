package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestHeartbeatsContinueWhileStatfsIsBlocked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const stallDuration = 10 * time.Second
		config, started := cluster.configs["b2"], cluster.nodes["b2"].services.Load()
		for _, device := range []*disk.Disk{config.JournalDisk, config.Disks[0]} {
			device.SetUsageDelay(stallDuration)
			time.Sleep(2 * time.Second)
			previousCount := started.agent.GetHeartbeatCount()
			time.Sleep(2 * time.Second)
			heartbeatCount, request := started.agent.GetHeartbeatCount(), started.describeNode()
			device.SetUsageDelay(0)
			time.Sleep(stallDuration)

			require.Greater(t, heartbeatCount, previousCount)
			require.Empty(t, request.FailedJournalDisk)
			require.Positive(t, request.Registration.Disks[0].AvailableBytes)
		}
	})
}

func TestNodeRegistersWhileItsFirstStatfsIsBlocked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const stallDuration = 20 * time.Second
		config := cluster.stopNode("b2")
		config.Disks[0].SetUsageDelay(stallDuration)
		startTime := time.Now()
		restarted := cluster.startNode(config)
		time.Sleep(5 * time.Second)
		listed, elapsed := cluster.getView("c3").Snapshot().FindNodeByName("b2"), time.Since(startTime)
		config.Disks[0].SetUsageDelay(0)
		time.Sleep(stallDuration)

		require.Less(t, elapsed, stallDuration)
		require.Equal(t, restarted.incarnation, listed.Incarnation)
		require.Equal(t, topology.DiskState_DISK_STATE_ACTIVE, listed.Disks[0].State)
		require.Positive(t, restarted.buildRegistration().Disks[0].AvailableBytes)
	})
}
