package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// The former voters get no new cluster map, and do not poll the origin, which they have replaced.
func TestFormerVotersElectNoLeaderAfterARebuildFromADivergedReplica(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 2}, func(t *testing.T, c *testCluster) {
		origin := c.Nodes[1]
		c.recoverWithoutZoneB(c.putSecondVersion)
		c.replaceVoter(1, origin.StoreID, c.Nodes[10].StoreID)
		c.publishDirectory()
		c.requireDivergedZoneB(1)
		others := c.listOthers(origin)
		c.killEach(others)
		lost := c.findLostShards(origin)
		require.Len(t, lost, 1)
		require.False(t, lost[0].HasMajority)
		require.NoError(t, lost[0].Rebuild(t.Context(), origin.Transport, origin.View))
		c.restartEach(others)
		for start := time.Now(); time.Since(start) < 3*recoveryWait; time.Sleep(50 * time.Millisecond) {
			for _, node := range others {
				replica := node.Store.Replica(1)
				require.False(t, replica != nil && replica.Status().IsLeader, "node %s leads the former membership", node.Name)
			}
		}
		c.requireValue(1, "key", "version 2")
	})
}
