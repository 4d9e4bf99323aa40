package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
)

func TestReplicasReturnAfterOrdinaryChangesThatSatisfyIsRebuiltSince(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "old")
		voter, replaced, spare := c.Nodes[0], c.Nodes[2], c.Nodes[11]
		absent := []*node{voter, replaced}
		c.crashEach(absent)
		c.replaceVoter(1, replaced.StoreID, spare.StoreID)
		for from, to := c.Nodes[1], c.Nodes[10]; !journal.IsRebuiltSince(c.Map.Shards[0], c.getLeaderReplica(1).Shard()); from, to = to, from {
			c.replaceVoter(1, from.StoreID, to.StoreID)
		}
		c.put(1, "key", "new")
		c.publishDirectory()
		c.restartEach(absent)
		c.WaitUntil("the replica is deleted", func() bool { return replaced.Store.Replica(1) == nil })
		c.replaceVoter(1, spare.StoreID, replaced.StoreID)
		time.Sleep(5 * time.Second)
		c.requireConvergence(1)
		for _, returned := range absent {
			require.Empty(t, returned.Store.ListDivergedShards())
			c.moveLeaderToNode(1, returned)
			c.requireValue(1, "key", "new")
		}
	})
}
