package journal_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// splitsOfShard2 divide shard 2, which starts at "b", into four parts.
var splitsOfShard2 = []*journal.SplitCommand{{Key: []byte("x"), ShardId: 12}, {Key: []byte("p"), ShardId: 11}, {Key: []byte("h"), ShardId: 10}}

// runWithSlowFlushes runs body on leaseless stores whose disk delay applies only to the tables of their databases.
func runWithSlowFlushes(t *testing.T, body func(*testing.T, *testCluster)) {
	runCluster(t, journaltest.Config{SplitKeys: [][]byte{[]byte("b")}, SpareNodeCount: 1, Configure: func(node *node, config *journal.Config) {
		config.IsLeaseless = true
		node.Disk.SetWaitExemption(func(path string) bool { return !strings.Contains(path, "/state/") || !strings.HasSuffix(path, ".sst") })
	}}, body)
}

func TestPartsOfASplitElectDifferentLeadersInTheirFirstTerm(t *testing.T) {
	runWithSlowFlushes(t, func(t *testing.T, c *testCluster) {
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 15 * time.Millisecond})
		c.put(2, "y", "old")
		time.Sleep(time.Second)
		for index, voter := range c.Nodes {
			voter.Disk.SetDelay(time.Duration(index) * time.Millisecond)
		}
		require.NoError(t, c.getLeaderReplica(2).SplitAtKeys(t.Context(), splitsOfShard2))
		start, leaders := time.Now(), map[*node]bool{}
		for _, split := range splitsOfShard2 {
			leaders[c.WaitForLeader(split.ShardId)] = true
			require.EqualValues(t, 2, c.getLeaderReplica(split.ShardId).Status().Term)
		}
		require.Less(t, time.Since(start), 150*time.Millisecond)
		require.Len(t, leaders, len(splitsOfShard2))
		c.requireValue(12, "y", "old")
	})
}

func TestQuorumReadsContinueDuringTheFlushesOfASplit(t *testing.T) {
	runWithSlowFlushes(t, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		leader := c.WaitForLeader(2)
		for _, voter := range c.Nodes {
			voter.Disk.SetDelay(20 * time.Millisecond)
		}
		replica, splitErrors := leader.Store.Replica(2), make(chan error, 1)
		go func() { splitErrors <- replica.SplitAtKeys(t.Context(), splitsOfShard2) }()
		requireReads := func() {
			for range 5 {
				time.Sleep(7 * time.Millisecond)
				start := time.Now()
				// The key is absent and outside every table, so the read needs no disk.
				_, err := read(leader.Store.Replica(2), journal.ReadQuorum, "b")
				require.NoError(t, err)
				require.Less(t, time.Since(start), 10*time.Millisecond)
			}
		}
		requireReads()
		require.Empty(t, splitErrors, "the leader's flush has ended before the reads")
		require.NoError(t, <-splitErrors)
		requireReads()
		_, err := read(replica, journal.ReadQuorum, "c")
		require.ErrorAs(t, err, new(*journal.NotLeaderError))
	})
}

func TestSplitAtSeveralKeysOutlastsAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{3 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 40 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runWithSlowFlushes(t, func(t *testing.T, c *testCluster) {
				c.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
				keys := map[topology.ShardID]string{2: "c", 10: "i", 11: "q", 12: "y"}
				for _, key := range keys {
					c.put(2, key, "old")
				}
				time.Sleep(time.Second)
				for index, voter := range c.Nodes {
					voter.Disk.SetDelay(time.Duration(1+index%3) * time.Millisecond)
				}
				replica := c.getLeaderReplica(2)
				go func() { _ = replica.SplitAtKeys(context.Background(), splitsOfShard2) }()
				time.Sleep(delay)
				for _, voter := range c.Nodes {
					c.Crash(voter)
				}
				for _, voter := range c.Nodes {
					c.Restart(voter)
				}
				for shard, key := range keys {
					c.requireValue(shard, key, "old")
					c.requireConvergence(shard)
				}
			})
		})
	}
}

func TestSplitAtKeysRefusesInvalidParts(t *testing.T) {
	runWithSlowFlushes(t, func(t *testing.T, c *testCluster) {
		for _, splits := range [][]*journal.SplitCommand{
			nil,
			{{Key: []byte("h"), ShardId: 10}, {Key: []byte("p"), ShardId: 11}},
			{{Key: []byte("p"), ShardId: 10}, {Key: []byte("p"), ShardId: 11}},
			{{Key: []byte("p"), ShardId: 10}, {Key: []byte("h"), ShardId: 10}},
		} {
			require.Error(t, c.getLeaderReplica(2).SplitAtKeys(t.Context(), splits))
		}
		c.put(2, "y", "new")
	})
}
