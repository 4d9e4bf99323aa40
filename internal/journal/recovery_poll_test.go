package journal_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func TestStoreWithManyWaitingReplicasPollsLessOften(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, seconds = 640, 4
		registry := prometheus.NewRegistry()
		config := journaltest.Config{Configure: func(node *node, config *journal.Config) {
			if node.ID == 1 {
				config.Registerer = registry
			}
		}}
		for index := 1; index < shardCount; index++ {
			config.SplitKeys = append(config.SplitKeys, fmt.Appendf(nil, "%04d", index))
		}
		c := startCluster(t, config)
		c.crashEach(c.Nodes[1:])
		time.Sleep(recoveryWait + seconds*time.Second)
		messageCount := sumCounters(t, registry)["tyto_journal_sent_messages_total"]
		require.InDelta(t, seconds, messageCount/shardCount/8, 1, "polls of each voter by each replica")
	})
}

// One voter has the most current log and reaches the others only through the ninth, so it cannot be elected.
func TestShardThatWaitsForAnUnelectableVoterIsRebuiltWithoutLoss(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		holder := c.Nodes[0]
		c.moveLeaderToNode(1, holder)
		c.put(1, "key", "value")
		c.crashEach(c.listOthers(holder))
		_, err := propose(holder.Store.Replica(1), "other=uncommitted")
		require.ErrorIs(t, err, journal.ErrOutcomeUnknown)
		c.Network.Partition([]string{holder.Name}, listNames(c.Nodes[1:8]))
		c.restartEach(c.Nodes)
		c.requireNoLeader(1)
		c.rebuildWithoutLoss(c.Nodes[8], 1)
		c.requireValue(1, "key", "value")
	})
}
