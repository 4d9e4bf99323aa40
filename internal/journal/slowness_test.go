package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

// delayNode delays everything that slow sends.
func (c *testCluster) delayNode(slow *node, delay time.Duration) {
	for _, other := range c.listOthers(slow) {
		c.Network.SetConditions(slow.Name, other.Name, rpc.Conditions{Delay: delay})
	}
}

// writeFor writes to shard 1 for duration, and returns the number of elections in that time.
func (c *testCluster) writeFor(duration time.Duration) (electionCount int) {
	firstTerm := c.getLeaderReplica(1).Status().Term
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if _, err := propose(c.getLeaderReplica(1), "key=value"); err != nil {
			require.ErrorAs(c.test, err, new(*journal.NotLeaderError), "a handover left an outcome unknown")
		}
	}
	return int(c.getLeaderReplica(1).Status().Term - firstTerm)
}

// The round trip is between the election timeout and the lease, so the leader keeps its majority.
func TestLeaderWithARoundTripAboveTheElectionTimeoutHandsOver(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		slow := c.WaitForLeader(1)
		time.Sleep(time.Second)
		for _, other := range c.listOthers(c.listZoneNodes(slow.Name[0])...) {
			c.Network.SetConditions(slow.Name, other.Name, rpc.Conditions{Delay: 351 * time.Millisecond})
			c.Network.SetConditions(other.Name, slow.Name, rpc.Conditions{Delay: 351 * time.Millisecond})
		}
		time.Sleep(4 * time.Second)
		require.NotEqual(t, slow.Name, c.WaitForLeader(1).Name)
	})
}

func TestSlowLeaderHandsOverOnce(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testCluster, *node, time.Duration){
		"network": (*testCluster).delayNode,
		"disk":    func(_ *testCluster, slow *node, delay time.Duration) { slow.Disk.SetDelay(delay) },
	}
	for name, inject := range faults {
		for _, delay := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
					require.Zero(t, c.writeFor(time.Second))
					// The second fault shows that a confirmed handover starts no cooldown.
					var slowNodes []*node
					for range 2 {
						slowNodes = append(slowNodes, c.WaitForLeader(1))
						inject(c, slowNodes[len(slowNodes)-1], delay)
						require.Equal(t, 1, c.writeFor(3*time.Second))
						require.Zero(t, c.writeFor(3*time.Second))
						require.NotContains(t, listNames(slowNodes), c.WaitForLeader(1).Name)
					}
					for _, follower := range c.getLeaderReplica(1).Status().Followers {
						require.Equal(t, follower.Store == slowNodes[0].StoreID || follower.Store == slowNodes[1].StoreID, follower.IsSlow)
					}
				})
			})
		}
	}
}

func TestLeaderHandsOverFromTwoMillisecondsOfNetworkDelay(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.delayNode(c.WaitForLeader(1), time.Millisecond)
		require.Zero(t, c.writeFor(3*time.Second))
		c.delayNode(c.WaitForLeader(1), 2*time.Millisecond)
		require.Equal(t, 1, c.writeFor(3*time.Second))
	})
}

func TestLeaderStaysIfAllNodesAreSlow(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 20 * time.Millisecond})
		for _, slow := range c.Nodes {
			slow.Disk.SetDelay(20 * time.Millisecond)
		}
		require.Zero(t, c.writeFor(5*time.Second))
	})
}

func TestLeaderStaysIfTheFollowersAreQueueingToo(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		require.Zero(t, c.writeFor(2*time.Second))
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 5 * time.Millisecond})
		require.Zero(t, c.writeFor(time.Second))
		c.delayNode(c.WaitForLeader(1), 80*time.Millisecond)
		require.Zero(t, c.writeFor(5*time.Second))
	})
}

// Round trips take 20 to 60 ms, and what the leader sends waits up to 25 ms more.
func TestBusyLeaderStaysOnANoisyNetwork(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		require.Zero(t, c.writeFor(2*time.Second))
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 10 * time.Millisecond, Jitter: 20 * time.Millisecond})
		require.Zero(t, c.writeFor(2*time.Second))
		leader := c.WaitForLeader(1)
		for _, other := range c.listOthers(leader) {
			c.Network.SetConditions(leader.Name, other.Name, rpc.Conditions{Delay: 10 * time.Millisecond, Jitter: 45 * time.Millisecond})
		}
		require.Zero(t, c.writeFor(10*time.Second))
	})
}

func TestSlownessThatFollowsTheLeadershipCausesOneHandover(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		electionCount := 0
		for range 40 {
			leader := c.WaitForLeader(1)
			c.delayNode(leader, 30*time.Millisecond)
			electionCount += c.writeFor(300 * time.Millisecond)
			c.delayNode(leader, 0)
		}
		require.Equal(t, 1, electionCount)
	})
}

// stallNodes makes the clocks of nodes show a stall of 20 ms after each interval, count times, and returns the
// number of elections in that time.
func (c *testCluster) stallNodes(nodes []*node, count int, interval time.Duration) (electionCount int) {
	for range count {
		for _, stalled := range nodes {
			stalled.Clock.Advance(20 * time.Millisecond)
		}
		electionCount += c.writeFor(interval)
	}
	return electionCount
}

func TestLeaderHandsOverIfOnlyItStallsRepeatedly(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		require.Zero(t, c.writeFor(time.Second))
		leader := []*node{c.WaitForLeader(1)}
		require.Zero(t, c.stallNodes(leader, 2, 200*time.Millisecond)+c.writeFor(4*time.Second), "two stalls")
		require.Zero(t, c.stallNodes(c.Nodes, 10, 500*time.Millisecond)+c.writeFor(4*time.Second), "stalls of all nodes")
		require.Equal(t, 1, c.stallNodes(leader, 10, 500*time.Millisecond))
		for _, follower := range c.getLeaderReplica(1).Status().Followers {
			require.Equal(t, follower.Store == leader[0].StoreID, follower.IsSlow)
		}
	})
}

func TestLeaderStaysIfTheFollowersAreStallingToo(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		require.Zero(t, c.writeFor(time.Second)+c.stallNodes(c.Nodes, 4, 500*time.Millisecond))
		c.delayNode(c.WaitForLeader(1), 50*time.Millisecond)
		require.Zero(t, c.stallNodes(c.Nodes, 10, 500*time.Millisecond))
		require.Equal(t, 1, c.writeFor(5*time.Second), "after the stalls have ended")
	})
}

func TestStallsThatFollowTheLeadershipCauseOneHandover(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		electionCount := 0
		for range 100 {
			electionCount += c.stallNodes([]*node{c.WaitForLeader(1)}, 1, 200*time.Millisecond)
		}
		require.Equal(t, 1, electionCount)
	})
}

func TestSlowLeaderHandsOverBeforeEveryVoterHasHadItsPing(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		require.Zero(t, c.writeFor(2*time.Second))
		slow := c.WaitForLeader(1)
		c.delayNode(slow, 10*time.Millisecond)
		time.Sleep(850 * time.Millisecond)
		require.Zero(t, slow.Store.Replica(1).LeaderTerm())
	})
}

func TestHealthyLeaderEndsTheCooldownOfAnUnconfirmedHandover(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		for range 2 {
			require.Zero(t, c.writeFor(11*time.Second))
			slow := c.WaitForLeader(1)
			c.delayNode(slow, 30*time.Millisecond)
			require.Equal(t, 1, c.writeFor(1500*time.Millisecond))
			c.delayNode(slow, 0)
		}
	})
}

func TestBurstsThatSlowEveryLeaderCauseFewerAndFewerHandovers(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		var electionCounts []int
		for range 6 {
			require.Zero(t, c.writeFor(25*time.Second))
			slow := c.WaitForLeader(1)
			c.delayNode(slow, 30*time.Millisecond)
			electionCounts = append(electionCounts, c.writeFor(1500*time.Millisecond))
			c.delayNode(slow, 0)
		}
		// A pause of 25 s ends the cooldowns of 10 and 20 s, but not that of 40 s.
		require.Equal(t, []int{1, 1, 1, 0, 0, 0}, electionCounts)
	})
}
