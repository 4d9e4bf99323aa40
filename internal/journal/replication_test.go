package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var sixShards = journaltest.Config{SplitKeys: [][]byte{{'b'}, {'c'}, {'d'}, {'e'}, {'f'}}}

func TestFreshClusterServesSoonWithSpreadLeaders(t *testing.T) {
	runCluster(t, sixShards, func(t *testing.T, c *testCluster) {
		require.Less(t, c.Nodes[0].Clock.Now().Sub(0)-time.Hour, 3*time.Second)
		leaders := make(map[*node]bool)
		for _, shard := range c.Map.Shards {
			leaders[c.WaitForLeader(shard.Id)] = true
			c.put(shard.Id, string(shard.StartKey)+"\x00", "value")
			c.requireValue(shard.Id, string(shard.StartKey)+"\x00", "value")
			c.requireConvergence(shard.Id)
		}
		require.Len(t, leaders, len(c.Map.Shards))
	})
}

func TestCommandsShareEntriesAndCompleteInOrder(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		const commandCount = 1000
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 500 * time.Microsecond})
		replica := c.getLeaderReplica(1)
		c.put(1, "key", "0")
		indexBefore := replica.Status().LastIndex
		results := make(chan any, commandCount)
		for index := range commandCount {
			replica.Propose(replica.LeaderTerm(), fmt.Append(nil, "key=", index+1), func(result any, _ error) { results <- result })
			time.Sleep(25 * time.Microsecond)
		}
		for index := range commandCount {
			require.Equal(t, fmt.Sprint(index), <-results)
		}
		require.Less(t, replica.Status().LastIndex-indexBefore, uint64(commandCount/10))
	})
}

func TestProposalQueueIsBounded(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		leader := c.WaitForLeader(1)
		c.isolate(leader)
		const commandCount = 60
		outcomes, command := make(chan error, commandCount), make([]byte, 1<<20)
		for range commandCount {
			leader.Store.Replica(1).Propose(0, command, func(_ any, err error) { outcomes <- err })
		}
		actual := make(map[string]int)
		for range commandCount {
			actual[(<-outcomes).Error()]++
		}
		require.Equal(t, map[string]int{
			journal.ErrOutcomeUnknown.Error(): 16, new(journal.NotLeaderError).Error(): 32, journal.ErrOverloaded.Error(): 12,
		}, actual)
	})
}

func TestPauseOfEveryNodeCausesNoElection(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		expected := c.getLeaderReplica(1).LeaderTerm()
		for _, node := range c.Nodes {
			node.Clock.Advance(5 * time.Second)
		}
		time.Sleep(3 * time.Second)
		require.Equal(t, expected, c.getLeaderReplica(1).LeaderTerm())
	})
}

func TestFollowerAndOldTermAreRefused(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		leader := c.WaitForLeader(1)
		c.requireConvergence(1)
		expected := &journal.NotLeaderError{Leader: leader.ID}
		follower := c.listOthers(leader)[0].Store.Replica(1)
		_, err := propose(follower, "key=value")
		require.Equal(t, expected, err)
		for _, mode := range []journal.ReadMode{journal.ReadLease, journal.ReadQuorum} {
			_, err = read(follower, mode, "key")
			require.Equal(t, expected, err)
		}
		outcomes := make(chan error)
		replica := leader.Store.Replica(1)
		replica.Propose(replica.LeaderTerm()-1, []byte("key=value"), func(_ any, err error) { outcomes <- err })
		require.Equal(t, expected, <-outcomes)
	})
}

func TestFailoverTakesAboutOneLease(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testCluster, *node){
		"killed":      func(c *testCluster, leader *node) { c.Crash(leader) },
		"partitioned": func(c *testCluster, leader *node) { c.isolate(leader) },
		"failed disk": func(_ *testCluster, leader *node) { leader.Disk.Fail() },
		"receives nothing": func(c *testCluster, leader *node) {
			for _, other := range c.listOthers(leader) {
				c.Network.SetBlocked(other.Name, leader.Name, true)
			}
		},
		"zone killed": func(c *testCluster, leader *node) {
			for index := range topology.VotersPerZone {
				c.Crash(c.Nodes[(int(leader.ID)-1)%topology.ZoneCount+index*topology.ZoneCount])
			}
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				leader := c.WaitForLeader(1)
				c.put(1, "key", "old")
				start := time.Now()
				inject(c, leader)
				c.WaitUntil("another node serves", func() bool { return c.FindLeader(1) != nil && c.FindLeader(1) != leader })
				c.requireValue(1, "key", "old")
				c.put(1, "key", "new")
				require.Less(t, time.Since(start), 1100*time.Millisecond)
			})
		})
	}
}

func TestWholeClusterRestartsWithZoneDown(t *testing.T) {
	runCluster(t, sixShards, func(t *testing.T, c *testCluster) {
		c.putMany(1, "a", 500, 100)
		c.put(6, "key", "value")
		for _, node := range c.Nodes {
			c.Kill(node)
			node.Disk = node.Disk.CloneAfterPowerLoss(nil)
		}
		for _, node := range c.Nodes {
			if node.Name[0] != 'a' {
				c.Restart(node)
			}
		}
		c.requireValue(6, "key", "value")
		require.Len(t, c.dump(c.getLeaderReplica(1)), 501)
	})
}
