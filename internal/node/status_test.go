package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestStatusIsNotHealthyUntilARestartedVoterTakesPartAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		getStatus := func() *admin.Status {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			require.NoError(t, err)
			return status
		}
		// The other nodes' reports do not change when a follower stops.
		followers := map[string]bool{}
		for name := range cluster.nodes {
			followers[name] = name != "c3"
		}
		for _, shard := range cluster.waitUntilHealthy().Shards {
			followers[shard.Leader] = false
		}
		var subject string
		for name, isFollower := range followers {
			if isFollower {
				subject = name
			}
		}
		config := cluster.stopNode(subject)
		require.False(t, getStatus().Healthy, "%s has stopped", subject)

		cluster.startNode(config)
		cluster.waitUntilHealthy()
		cluster.startNode(cluster.stopNode(subject))
		for start := time.Now(); time.Since(start) < time.Second; time.Sleep(50 * time.Millisecond) {
			require.False(t, getStatus().Healthy, "%s started %v ago", subject, time.Since(start))
		}
		cluster.waitUntilHealthy()
	})
}

func TestHealthyStatusNamesAFailedJournalDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.configs["b2"]
		config.JournalDisk.Fail()
		for _, node := range cluster.waitUntilHealthy().Nodes {
			if node.Name == config.Name {
				require.NotEmpty(t, node.FailedJournalDisk)
				require.Equal(t, config.JournalDisk.Path(), node.FailedJournalDisk)
			} else {
				require.Empty(t, node.FailedJournalDisk)
			}
		}
	})
}
