package journal_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
)

func TestKnownIssueSoleVoterElectsNoLeaderAfterItsRestart(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "old")
		time.Sleep(time.Second)
		survivors := c.Nodes[:1]
		c.rebuildOnNodes(survivors, "new")
		require.Len(t, c.getLeaderReplica(1).Shard().Voters, 1)

		c.killEach(survivors)
		c.restartEach(survivors)
		time.Sleep(time.Minute)
		var violation error
		if c.FindLeader(1) == nil {
			violation = errors.New("shard 1 has no leader, although its only voter runs")
		}
		knownissue.ExpectFailure(t, violation)
		require.Equal(t, "new", c.dump(survivors[0].Store.Replica(1))["key"])
	})
}
