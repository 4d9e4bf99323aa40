package journal_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// runRangeChanges runs body for a split of shard 1 and for a merge into it. Afterwards, owner holds key.
func runRangeChanges(t *testing.T, body func(t *testing.T, c *testCluster, startChange func(), owner topology.ShardID, key string)) {
	// Pebble holds a mutex across the I/O of its other files, which would stop the virtual time.
	config := journaltest.Config{Configure: func(node *node, _ *journal.Config) {
		node.Disk.SetWaitExemption(func(path string) bool { return strings.Contains(path, "/state") && !strings.HasSuffix(path, ".sst") })
	}}
	for _, name := range []string{"split", "merge"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, config, func(t *testing.T, c *testCluster) {
				c.split(1, "m", 2)
				c.put(1, "h", "value")
				c.put(2, "z", "value")
				time.Sleep(5 * time.Second) // The sync latencies expire.
				left, right := c.getLeaderReplica(1), c.getLeaderReplica(2)
				// The outcome of the change is unknown if the leader resigns.
				if name == "split" {
					body(t, c, func() { go func() { _ = left.Split(t.Context(), []byte("g"), 3) }() }, 3, "h")
				} else {
					body(t, c, func() { go func() { _ = right.Merge(t.Context(), journal.MaxMergeBytes) }() }, 1, "z")
				}
			})
		})
	}
}

func TestLeaderWhoseDiskIsSlowDuringARangeChangeResigns(t *testing.T) {
	t.Parallel()
	runRangeChanges(t, func(t *testing.T, c *testCluster, startChange func(), owner topology.ShardID, key string) {
		slow := c.WaitForLeader(1)
		slow.Disk.SetDelay(700 * time.Millisecond)
		startChange()
		time.Sleep(2500 * time.Millisecond)
		start := time.Now()
		c.requireValue(owner, key, "value")
		c.put(1, "a", "value")
		require.Less(t, time.Since(start), 500*time.Millisecond)
		require.NotEqual(t, slow.Name, c.WaitForLeader(1).Name)
	})
}

// findFirstCandidate returns the node that campaigns first after the leader of shard 1 has failed.
func (c *testCluster) findFirstCandidate() *node {
	voters, leader := c.getLeaderReplica(1).Shard().Voters, c.WaitForLeader(1)
	first := voters[5] // Its rank in shard 1 is 0.
	if first == leader.StoreID {
		first = voters[6]
	}
	return c.Nodes[topology.GetStoreNode(first)-1]
}

// The leader fails before or after the follower counts as late.
func TestSlowFollowerDoesNotLeadWhileItAppliesARangeChange(t *testing.T) {
	t.Parallel()
	for _, killDelay := range []time.Duration{0, 600 * time.Millisecond} {
		runRangeChanges(t, func(t *testing.T, c *testCluster, startChange func(), _ topology.ShardID, _ string) {
			leader, slow, generation := c.WaitForLeader(1), c.findFirstCandidate(), c.getLeaderReplica(1).Shard().Generation
			slow.Disk.SetDelay(300 * time.Millisecond)
			startChange()
			c.WaitUntil("the leader has applied the change", func() bool {
				replica := leader.Store.Replica(1)
				return replica != nil && replica.Shard().Generation > generation
			})
			time.Sleep(killDelay)
			if killDelay > 0 {
				require.ErrorContains(t, c.getLeaderReplica(1).TransferLeadership(t.Context(), slow.StoreID), "no healthy voter")
			}
			c.Kill(leader)
			time.Sleep(2 * time.Second)
			require.NotNil(t, c.FindLeader(1))
			require.NotEqual(t, slow.Name, c.FindLeader(1).Name)
			c.put(1, "a", "value")
		})
	}
}

func TestLeaderStaysIfAllDisksAreSlowDuringARangeChange(t *testing.T) {
	t.Parallel()
	runRangeChanges(t, func(t *testing.T, c *testCluster, startChange func(), owner topology.ShardID, key string) {
		expectedTerm := c.getLeaderReplica(1).Status().Term
		for _, slow := range c.Nodes {
			slow.Disk.SetDelay(200 * time.Millisecond)
		}
		c.WaitForLeader(1).Disk.SetDelay(400 * time.Millisecond)
		startChange()
		time.Sleep(time.Minute)
		c.requireValue(owner, key, "value")
		require.Equal(t, expectedTerm, c.getLeaderReplica(1).Status().Term)
	})
}

func TestLeaderWhoseDiskSlowsAfterTheSyncOfARangeChangeResigns(t *testing.T) {
	t.Parallel()
	runRangeChanges(t, func(t *testing.T, c *testCluster, startChange func(), owner topology.ShardID, key string) {
		slow, replica := c.WaitForLeader(1), c.getLeaderReplica(1)
		before := replica.Status()
		// The leader syncs the entry at once, and commits it a round trip later.
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 20 * time.Millisecond})
		startChange()
		for start := time.Now(); replica.Status().LastIndex == before.LastIndex; time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(start), time.Minute, "the leader has not logged the range change")
		}
		time.Sleep(10 * time.Millisecond)
		slow.Disk.SetDelay(700 * time.Millisecond)
		time.Sleep(3 * time.Second)
		require.Greater(t, replica.Status().Term, before.Term)
		start := time.Now()
		c.requireValue(owner, key, "value")
		c.put(1, "a", "value")
		require.Less(t, time.Since(start), 500*time.Millisecond)
		time.Sleep(time.Minute)
		c.requireValue(owner, key, "value")
	})
}
