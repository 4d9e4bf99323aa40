package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/topology"
)

// The earlier membership of shard 1 includes a node that starts late, so only shard 2 recovers before the later voters poll.
func TestKnownIssueRestoreAcrossAMergeLeavesKeysWithoutALeader(t *testing.T) {
	runCluster(t, withNineSpares, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		c.moveVoters(1, 1)
		c.restoreAcross(laterHistory{shard: 1, run: func(c *testCluster) {
			for index := 1; index < 6; index++ {
				c.replaceVoter(1, c.Nodes[index].StoreID, c.Nodes[9+index].StoreID)
			}
			c.moveVoters(2, 6)
			c.publishDirectory()
			c.merge(1, 2)
		}})
		c.restartEach(c.Nodes[:9])
		c.put(2, "z", "earlier")
		c.restartEach(c.Nodes[9:])
		time.Sleep(absenceTimeout)
		knownissue.ExpectFailure(t, c.checkLeaderWithin(1, absenceTimeout))
		require.Equal(t, []topology.ShardID{1}, c.Nodes[10].Store.ListDivergedShards())
		c.requireValue(2, "z", "earlier")
	})
}
