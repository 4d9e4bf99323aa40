package journal_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var idleShardCountFlag = flag.Int("idle-shards", 40, "number of shards in TestIdleShardsOutlastTheLossAndReturnOfAZone")

// quiescenceDelay exceeds the time in which an unused shard becomes quiescent.
const quiescenceDelay = 3 * time.Second

type quiescentCluster struct {
	*testCluster
	registries []*prometheus.Registry
}

// runQuiescentCluster runs body once all shards but the root are quiescent. Shard 2 holds the key "0001".
func runQuiescentCluster(t *testing.T, shardCount int, isLeaseless bool, body func(*testing.T, *quiescentCluster)) {
	c := &quiescentCluster{}
	config := journaltest.Config{Configure: func(_ *node, config *journal.Config) {
		registry := prometheus.NewRegistry()
		c.registries = append(c.registries, registry)
		config.MaxActiveReplicas, config.IsLeaseless, config.Registerer = -1, isLeaseless, registry
	}}
	for index := 1; index < shardCount; index++ {
		config.SplitKeys = append(config.SplitKeys, fmt.Appendf(nil, "%04d", index))
	}
	runCluster(t, config, func(t *testing.T, started *testCluster) {
		c.testCluster = started
		c.put(2, "0001", "old")
		time.Sleep(quiescenceDelay)
		body(t, c)
	})
}

// countDuring returns the increase of a counter of all stores while action runs.
func (c *quiescentCluster) countDuring(counter string, action func()) float64 {
	return c.countAllDuring(action)["tyto_journal_"+counter+"_total"]
}

// countAllDuring is countDuring for every counter, by its full name.
func (c *quiescentCluster) countAllDuring(action func()) map[string]float64 {
	increases := make(map[string]float64)
	addCounters := func(sign float64) {
		for _, registry := range c.registries {
			for name, value := range sumCounters(c.test, registry) {
				increases[name] += sign * value
			}
		}
	}
	addCounters(-1)
	action()
	addCounters(1)
	return increases
}

// requireIdleCost allows the heartbeats of the root shard, the pings, and one keepalive for each pair of stores.
func (c *quiescentCluster) requireIdleCost() {
	c.test.Helper()
	time.Sleep(quiescenceDelay)
	var messageCount float64
	keepaliveCount := c.countDuring("sent_keepalives", func() { messageCount = c.countDuring("sent_messages", func() { time.Sleep(time.Second) }) })
	require.LessOrEqual(c.test, messageCount, 400.0)
	require.LessOrEqual(c.test, keepaliveCount, 72.0)
}

func (c *quiescentCluster) waitForLiveVoters(expectedCount int) {
	for _, shard := range c.Map.Shards {
		c.WaitUntil(fmt.Sprintf("shard %d has %d current voters", shard.Id, expectedCount), func() bool {
			count := 1
			for _, follower := range c.getLeaderReplica(shard.Id).Status().Followers {
				if follower.IsCaughtUp {
					count++
				}
			}
			return count == expectedCount
		})
	}
}

func TestIdleShardsOutlastTheLossAndReturnOfAZone(t *testing.T) {
	runQuiescentCluster(t, *idleShardCountFlag, true, func(t *testing.T, c *quiescentCluster) {
		require.Zero(t, c.countDuring("elections_won", c.requireIdleCost))
		expectedTerms := map[topology.ShardID]uint64{}
		for _, shard := range c.Map.Shards {
			if c.WaitForLeader(shard.Id).Name[0] != 'c' {
				expectedTerms[shard.Id] = c.getLeaderReplica(shard.Id).LeaderTerm()
			}
		}
		start := time.Now()
		c.isolate(c.listZoneNodes('c')...)
		c.crashZones("c")
		c.waitForLiveVoters(6)
		t.Log("time until all shards have leaders:", time.Since(start))
		c.put(2, "0001", "new")
		c.requireIdleCost()
		c.Network.Heal()
		start = time.Now()
		c.restartZones("c")
		c.waitForLiveVoters(9)
		t.Log("time until all voters are current:", time.Since(start))
		c.requireIdleCost()
		for shard, expected := range expectedTerms {
			require.Equal(t, expected, c.getLeaderReplica(shard).LeaderTerm(), "shard %d has had an election", shard)
		}
		c.requireConvergence(2)
		for _, node := range c.Nodes {
			_, isConfirmed := node.Store.CheckHistory()
			require.True(t, isConfirmed, node.Name)
		}
	})
}

func TestQuiescentShardServesAtOnce(t *testing.T) {
	t.Parallel()
	for _, isLeaseless := range []bool{false, true} {
		t.Run(fmt.Sprint("leaseless=", isLeaseless), func(t *testing.T) {
			runQuiescentCluster(t, 2, isLeaseless, func(t *testing.T, c *quiescentCluster) {
				for _, mode := range []journal.ReadMode{journal.ReadLease, journal.ReadQuorum} {
					require.ErrorIs(t, c.getLeaderReplica(2).TryRead(func(journal.ReadView) error { return nil }), journal.ErrWouldBlock)
					start := time.Now()
					actual, err := read(c.getLeaderReplica(2), mode, "0001")
					require.NoError(t, err)
					require.Equal(t, "old", actual)
					require.Less(t, time.Since(start), 10*time.Millisecond)
					c.requireIdleCost()
				}
			})
		})
	}
}

func TestQuiescentFollowerCatchesUpWithAWriteThatItMissed(t *testing.T) {
	runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
		leader := c.WaitForLeader(2)
		follower := c.listOthers(leader)[0]
		// The outage outlasts the leader's heartbeats, and is shorter than the follower's timeout.
		leader.View.SetAnnouncedAddresses(map[topology.NodeID]string{follower.ID: ""})
		c.put(2, "0001", "new")
		time.Sleep(1500 * time.Millisecond)
		leader.View.SetAnnouncedAddresses(nil)
		c.requireConvergence(2)
		require.Equal(t, leader.Name, c.WaitForLeader(2).Name)
	})
}

func TestIsolatedQuiescentLeaderResigns(t *testing.T) {
	runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
		leader := c.WaitForLeader(2)
		c.isolate(leader)
		time.Sleep(5 * time.Second)
		require.Zero(t, leader.Store.Replica(2).LeaderTerm())
		require.NotEqual(t, leader.Name, c.WaitForLeader(2).Name)
	})
}

func TestFailoverTimes(t *testing.T) {
	t.Parallel()
	kill, isolate := (*quiescentCluster).Kill, func(c *quiescentCluster, leader *node) { c.isolate(leader) }
	cases := map[string]struct {
		inject             func(*quiescentCluster, *node)
		isActive, hasLease bool
		minTime, maxTime   time.Duration
	}{
		"killed":               {inject: kill, isActive: true, maxTime: 100 * time.Millisecond},
		"killed and quiescent": {inject: kill, maxTime: 100 * time.Millisecond},
		"killed with a lease":  {inject: kill, isActive: true, hasLease: true, minTime: leaseDuration - 100*time.Millisecond, maxTime: time.Second},
		"silent":               {inject: isolate, isActive: true, maxTime: 800 * time.Millisecond},
		"silent and quiescent": {inject: isolate, maxTime: 400 * time.Millisecond},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runQuiescentCluster(t, 2, !testCase.hasLease, func(t *testing.T, c *quiescentCluster) {
				leader := c.WaitForLeader(2)
				if testCase.isActive {
					c.put(2, "0001", "old")
					time.Sleep(150 * time.Millisecond)
				}
				start := time.Now()
				testCase.inject(c, leader)
				c.listOthers(leader)[0].Store.Replica(2).CheckLeader()
				c.WaitUntil("another node leads", func() bool { return c.FindLeader(2) != nil && c.FindLeader(2) != leader })
				require.WithinRange(t, time.Now(), start.Add(testCase.minTime), start.Add(testCase.maxTime))
				c.requireValue(2, "0001", "old")
			})
		})
	}
}

func TestFailoverAfterALinkDelayHasEnded(t *testing.T) {
	runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
		leader := c.WaitForLeader(2)
		leaderZone := c.listZoneNodes(leader.Name[0])
		delayedZone := c.listZoneNodes(c.listOthers(leaderZone...)[0].Name[0])
		for _, delay := range []time.Duration{1200 * time.Millisecond, 0} {
			for _, from := range delayedZone {
				for _, to := range c.listOthers(delayedZone...) {
					c.Network.SetConditions(from.Name, to.Name, rpc.Conditions{Delay: delay})
				}
			}
			time.Sleep(time.Second + 4*delay)
		}
		c.put(2, "0001", "new")
		c.isolate(leaderZone...)
		time.Sleep(1500 * time.Millisecond)
		require.NotNil(t, c.FindLeader(2))
		require.NotContains(t, listNames(leaderZone), c.FindLeader(2).Name)
	})
}

func TestSlowQuiescentLeaderHandsOverOnceItIsRead(t *testing.T) {
	runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
		slow := c.WaitForLeader(2)
		c.delayNode(slow, 50*time.Millisecond)
		time.Sleep(5 * time.Second)
		require.Equal(t, slow.Name, c.WaitForLeader(2).Name, "an unused shard does not move")
		slow.Store.Replica(2).RecordKeyAccess(func(buffer []byte) []byte { return append(buffer, "0001"...) })
		time.Sleep(2 * time.Second)
		require.NotEqual(t, slow.Name, c.WaitForLeader(2).Name)
	})
}

func TestDoubtOfOneFollowerDeposesNoLeader(t *testing.T) {
	runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
		leader := c.WaitForLeader(2)
		follower := c.listOthers(leader)[0]
		c.Network.Partition([]string{leader.Name}, []string{follower.Name})
		follower.Store.Replica(2).CheckLeader()
		time.Sleep(10 * time.Second)
		require.Equal(t, leader.Name, c.WaitForLeader(2).Name)
	})
}

// The delays are those of a shortage of CPU on all nodes. They grow beyond the election timeout and the lease.
func TestOverloadedStoresKeepTheirLeaders(t *testing.T) {
	runQuiescentCluster(t, 4, true, func(t *testing.T, c *quiescentCluster) {
		require.Zero(t, c.countDuring("elections_won", func() {
			for delay := 25 * time.Millisecond; delay <= 600*time.Millisecond; delay += 25 * time.Millisecond {
				c.Network.SetDefaultConditions(rpc.Conditions{Delay: delay})
				_, err := propose(c.Nodes[c.getLeaderHint(2)-1].Store.Replica(2), "0001=new")
				require.NoError(t, err)
				time.Sleep(200 * time.Millisecond)
			}
			c.Network.SetDefaultConditions(rpc.Conditions{})
			time.Sleep(2 * time.Second)
		}))
	})
}

func (c *quiescentCluster) getLeaderHint(shard topology.ShardID) topology.NodeID {
	leader := topology.GetStoreNode(c.Nodes[0].Store.Replica(shard).Status().Leader)
	require.NotZero(c.test, leader)
	return leader
}
