package journal_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// requireNoLeaderOn fails if one of nodes leads any shard within duration.
func (c *testCluster) requireNoLeaderOn(nodes []*node, duration time.Duration) {
	c.test.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(50 * time.Millisecond) {
		for _, node := range nodes {
			for _, replica := range node.Store.Replicas() {
				require.False(c.test, replica.Status().IsLeader, "node %s leads shard %d", node.Name, replica.ShardID())
			}
		}
	}
}

// requireSupersededShard checks that holders keep and report their shard 2, and that owner's generation exceeds its.
func (c *testCluster) requireSupersededShard(holders []*node, owner topology.ShardID) {
	c.test.Helper()
	for _, holder := range holders {
		replica := holder.Store.Replica(2)
		require.Contains(c.test, holder.Store.ListDivergedShards(), topology.ShardID(2), holder.Name)
		require.Equal(c.test, "first", c.dump(replica)["right"], holder.Name)
		require.Greater(c.test, c.getLeaderReplica(owner).Shard().Generation, replica.Shard().Generation)
	}
}

func listStoreIDs(nodes []*node) (stores []topology.StoreID) {
	for _, node := range nodes {
		stores = append(stores, node.StoreID)
	}
	return stores
}

func TestShardSplitFromASupersededRebuildStops(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"return", "partition", "both split", "higher number"} {
		t.Run(variant, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				first, second, owner := c.listZoneNodes('a'), c.listZoneNodes('c'), topology.ShardID(1)
				c.requireConvergence(1)
				if variant == "higher number" {
					c.crashZones("ab")
					require.NoError(t, c.findLostShards(second[0])[0].FenceSurvivors(t.Context(), second[0].Transport, second[0].View))
				}
				c.rebuildOnNodes(first, "first")
				c.split(1, "x", 3)
				c.split(1, "m", 2)
				c.put(2, "right", "first")
				time.Sleep(time.Second)
				c.rebuildOnNodes(second, "second")
				if variant == "both split" {
					owner = 4
					c.split(1, "l", owner)
				}
				if c.restartEach(first); variant == "partition" {
					c.isolate(first...)
					c.WaitForLeader(2)
					c.Network.Heal()
					time.Sleep(recoveryWait)
				}
				c.requireNoLeaderOn(first, 4*journal.LostShardDelay)
				c.requireSupersededShard(first, owner)
				c.requireValue(owner, "other", "second")
				require.Empty(t, c.findLostShards(first[0]))
				for _, node := range second {
					require.Empty(t, node.Store.ListDivergedShards(), node.Name)
				}
			})
		})
	}
}

func TestShardSplitFromAMajorityThatARebuildExcludedStops(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		survivors := c.listZoneNodes('c')
		holders := c.listOthers(survivors...)
		c.requireConvergence(1)
		c.killEach(survivors)
		c.WaitForLeader(1) // The survivors may have included the leader.
		c.split(1, "m", 2)
		c.put(2, "right", "first")
		time.Sleep(time.Second)
		c.rebuildOnNodes(survivors, "second")
		c.restartEach(holders)
		c.requireNoLeaderOn(holders, 4*journal.LostShardDelay)
		c.requireSupersededShard(holders, 1)
		c.requireValue(1, "other", "second")
	})
}

func TestShardThatALaterRebuildHasAbsorbedStops(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		first, second := c.listZoneNodes('a'), c.listZoneNodes('c')
		c.split(1, "z", 2)
		c.requireConvergence(1)
		c.rebuildOnNodes(first, "first")
		c.put(2, "zone", "first")
		time.Sleep(time.Second) // The logs store the commit index.
		c.rebuildOnNodes(second, "second")
		c.merge(1, 2)
		c.restartEach(first)
		c.requireNoLeaderOn(first, 4*journal.LostShardDelay)
		require.Equal(c.test, "first", c.dump(first[0].Store.Replica(2))["zone"])
		c.requireValue(1, "other", "second")
	})
}

// The rebuilt shard 3 has no gap of shard 1, and shard 2 has none of shard 3.
func TestShardSplitFromTheRangeThatAnExcludedMajorityHasMergedStops(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		survivors := c.listZoneNodes('c')
		holders := c.listOthers(survivors...)
		c.split(1, "p", 3)
		c.requireConvergence(3)
		c.killEach(survivors)
		c.merge(1, 3)
		c.split(1, "q", 2)
		c.put(2, "right", "first")
		time.Sleep(time.Second)
		c.rebuildOnNodes(survivors, "second")
		c.restartEach(holders)
		c.requireNoLeaderOn(holders, 4*journal.LostShardDelay)
		c.requireSupersededShard(holders, 3)
		c.put(3, "right", "second")
	})
}

// The absent voter has the rebuilt shard 3, and has missed only its merge.
func TestOutdatedReplicaOfARebuiltShardDoesNotStopALaterSplitOfItsRange(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		voters := slices.Concat(c.listZoneNodes('c'), c.listZoneNodes('a')[:1])
		c.split(1, "p", 3)
		c.requireConvergence(3)
		c.rebuildOnNodes(voters, "first")
		c.requireConvergence(3)
		c.Kill(voters[0])
		c.merge(1, 3)
		c.split(1, "q", 2)
		term := c.getLeaderReplica(2).Status().Term
		c.Restart(voters[0])
		time.Sleep(4 * journal.LostShardDelay)
		require.Equal(t, term, c.getLeaderReplica(2).Status().Term)
		for _, voter := range voters {
			require.Empty(t, voter.Store.ListDivergedShards(), voter.Name)
		}
	})
}
