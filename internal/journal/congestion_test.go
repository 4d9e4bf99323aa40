package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestBatchDelayFollowsQueueingButNotDistance(t *testing.T) {
	for name, initialDelay := range map[string]time.Duration{"queueing": time.Millisecond, "distance": 15 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
				c.Network.SetDefaultConditions(rpc.Conditions{Delay: initialDelay})
				leader := c.WaitForLeader(2)
				require.NoError(t, leader.Store.Replica(2).TransferLeadership(t.Context(), 0))
				c.proposeAtRate(2, 300, 300*time.Millisecond)
				c.Network.SetDefaultConditions(rpc.Conditions{Delay: 15 * time.Millisecond})
				c.proposeAtRate(2, 300, time.Second)
				entryCount := c.countDuring("proposed_entries", func() { c.proposeAtRate(2, 300, time.Second) })
				if name == "queueing" {
					require.Less(t, entryCount, 45.0)
				} else {
					require.Greater(t, entryCount, 120.0)
				}
			})
		})
	}
}

func TestHeartbeatsOfABusyShardShareTheEnvelopesOfItsEntries(t *testing.T) {
	runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 300 * time.Microsecond})
		// The root shard's heartbeats must not share envelopes with those of shard 2.
		require.NoError(t, c.getLeaderReplica(1).TransferLeadership(t.Context(), c.listOthers(c.WaitForLeader(2))[0].StoreID))
		for _, voter := range c.Nodes {
			voter.Disk.SetDelay(200 * time.Microsecond)
		}
		c.proposeAtRate(2, 300, time.Second)
		counts := c.countAllDuring(func() { c.proposeAtRate(2, 300, time.Second) })
		const rootHeartbeatCount = 80
		require.Less(t, counts["tyto_journal_sent_envelopes_heartbeat_total"], rootHeartbeatCount+25.0)
		require.Less(t, counts["tyto_journal_sent_envelopes_heartbeat_response_total"], rootHeartbeatCount+25.0)

		time.Sleep(130 * time.Millisecond)
		expected := c.getLeaderReplica(2).Status().LastIndex
		for _, voter := range c.Nodes {
			require.Equal(t, expected, voter.Store.Replica(2).Status().LastIndex)
		}
	})
}

func TestFollowerWithAStalledLogAnswersHeartbeatsThatCameWithEntries(t *testing.T) {
	runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
		c.proposeAtRate(2, 300, 300*time.Millisecond)
		stalled := c.listOthers(c.WaitForLeader(2))[0]
		stalled.Disk.Stall()
		defer stalled.Disk.Resume()
		c.proposeAtRate(2, 300, 900*time.Millisecond)
		for _, follower := range c.getLeaderReplica(2).Status().Followers {
			require.True(t, follower.IsLive)
		}
	})
}

func TestSlowFollowersStayDeferredAfterLateCommits(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 300 * time.Microsecond})
		c.proposeAtRate(1, 300, 300*time.Millisecond)
		leader, slow := c.WaitForLeader(1), c.listImmediateFollowers()[0]
		c.Network.SetConditions(slow.Name, leader.Name, rpc.Conditions{Delay: 10 * time.Millisecond})
		for range 4 {
			c.proposeAtRate(1, 300, 500*time.Millisecond)
			immediate := c.listImmediateFollowers()
			require.NotContains(t, listNames(immediate), slow.Name)
			for _, delay := range []time.Duration{3 * time.Millisecond, 300 * time.Microsecond} {
				for _, follower := range immediate[:2] {
					c.Network.SetConditions(follower.Name, leader.Name, rpc.Conditions{Delay: delay})
				}
				c.proposeAtRate(1, 300, 20*time.Millisecond)
			}
		}
	})
}
