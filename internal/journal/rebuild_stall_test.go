package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

func TestFrozenShardThatIsAbsorbedDuringItsRebuildIsRemoved(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 3}, func(t *testing.T, c *testCluster) {
		c.splitFirstShard("m", 2)
		c.put(2, "right", "value")
		c.replaceVoter(2, c.Nodes[0].StoreID, c.Nodes[9].StoreID)
		c.requireConvergence(2)
		c.Crash(c.Nodes[9]) // It misses the freeze, so the survey does not omit shard 2.
		c.freezeSecondShard()
		absent := append(c.listZoneNodes('c'), c.Nodes[7])
		c.restartEach(c.Nodes)
		for _, node := range absent {
			c.Crash(node)
		}
		c.application.revokeLeases.Store(nil)
		admin, view := c.NewTransport("admin"), c.Nodes[0].View
		lost := c.findLostShards(c.Nodes[0])
		require.Len(t, lost, 2)
		require.NoError(t, lost[1].Rebuild(t.Context(), admin, view))
		// An absent voter's offer, from before the rebuild, arrives before that of any new voter.
		for _, node := range c.listOthers(absent...) {
			node.Store.DelayMergeOffers(20 * time.Second)
		}
		require.NoError(t, lost[0].Rebuild(t.Context(), admin, view))
		c.WaitForLeader(1)
		c.restartEach(absent)
		time.Sleep(30 * time.Second)
		c.requireValue(1, "right", "value")
		c.requireConvergence(1)
		c.replaceVoter(1, c.Nodes[0].StoreID, c.Nodes[9].StoreID)
	})
}
