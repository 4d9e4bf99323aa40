package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// rebuildOnSoleVoter leaves shard 1 with one voter, and "key" = "new".
func (c *testCluster) rebuildOnSoleVoter() *node {
	c.put(1, "key", "old")
	time.Sleep(time.Second)
	c.rebuildOnNodes(c.Nodes[:1], "new")
	require.Len(c.test, c.getLeaderReplica(1).Shard().Voters, 1)
	time.Sleep(time.Second)
	return c.Nodes[0]
}

func TestSoleVoterElectsItselfAfterItsRestart(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		voter := c.rebuildOnSoleVoter()
		for _, value := range []string{"first", "second"} {
			c.put(1, "key", value)
			c.Kill(voter)
			c.Restart(voter)
			c.requireValue(1, "key", value)
		}
	})
}

func TestSoleVoterWithARolledBackDiskElectsNoLeader(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		voter := c.rebuildOnSoleVoter()
		earlier := voter.Disk.Clone()
		c.put(1, "key", "newest")
		c.Kill(voter)
		voter.Disk = earlier
		c.Restart(voter)
		time.Sleep(2 * absenceTimeout)
		require.Nil(t, c.FindLeader(1))
	})
}

func TestSoleVoterWithASlowDiskResigns(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		voter := c.rebuildOnSoleVoter()
		replica := voter.Store.Replica(1)
		term := replica.Status().Term
		voter.Disk.SetDelay(10 * time.Second)
		replica.Propose(0, []byte("key=slow"), func(any, error) {})
		time.Sleep(2 * recoveryWait)
		require.False(t, replica.Status().IsLeader)
		voter.Disk.ClearFaults()
		c.put(1, "key", "newest")
		require.Greater(t, replica.Status().Term, term)
	})
}

// The survivor is a minority of the new voters, which the first phase does not fence.
func TestRebootedSoleVoterIsRebuiltBesideEmptyStores(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 3}, func(t *testing.T, c *testCluster) {
		voter := c.rebuildOnSoleVoter()
		c.restartEach(append(c.Nodes[9:12:12], voter))
		lost := c.findLostShards(voter)
		require.Len(t, lost, 1)
		require.True(t, lost[0].HasMajority)
		require.Len(t, lost[0].NewVoters, 4)
		require.NoError(t, lost[0].Rebuild(t.Context(), voter.Transport, voter.View))
		c.requireValue(1, "key", "new")
	})
}
