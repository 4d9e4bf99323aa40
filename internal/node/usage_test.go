package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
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
