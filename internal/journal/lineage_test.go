package journal_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

func (c *testCluster) splitFirstShard(key string, newShard topology.ShardID) {
	time.Sleep(time.Second)
	require.NoError(c.test, c.getLeaderReplica(1).Split(c.test.Context(), []byte(key), newShard))
}

func (c *testCluster) putSecondVersionInNewShard() {
	c.splitFirstShard("g", 2)
	c.put(2, "right", "version 2")
	time.Sleep(time.Second)
}

// requireKeptAndReported heals the network, and checks that holders keep "version 2" in shard 2 and report a divergence.
func (c *testCluster) requireKeptAndReported(holders ...*node) {
	c.Network.Heal()
	time.Sleep(15 * time.Second)
	for _, node := range holders {
		require.NotNil(c.test, node.Store.Replica(2), node.Name)
		require.Equal(c.test, "version 2", c.dump(node.Store.Replica(2))["right"], node.Name)
		require.NotEmpty(c.test, node.Store.ListDivergedShards(), node.Name)
	}
}

func TestSnapshotOfTheServingHistoryDeletesNoDivergedShard(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		c.recoverWithoutZoneB(c.putSecondVersionInNewShard)
		c.splitFirstShard("x", 3)
		c.splitFirstShard("g", 4) // It has the start key of shard 2, and a higher generation.
		c.WaitForLeader(4)
		c.restartZones("b")
		c.requireKeptAndReported(c.listZoneNodes('b')...)
	})
}

func TestSnapshotOfADivergedShardDeletesNoServingShard(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 2}, func(t *testing.T, c *testCluster) {
		c.recoverWithoutHolders(func() {
			c.putSecondVersionInNewShard()
			c.replaceVoter(2, c.Nodes[1].StoreID, c.Nodes[10].StoreID)
			time.Sleep(time.Second)
		})
		c.splitFirstShard("g", 3)
		c.put(3, "key", "version 3")
		c.requireKeptAndReported(c.listZoneNodes('b')[1:3]...)
		for _, node := range c.listZoneNodes('c') {
			require.NotNil(t, node.Store.Replica(3), node.Name)
		}
		c.requireValue(3, "key", "version 3")
	})
}

// recoverWithoutHolders is recoverWithoutZoneB, except that the spare nodes of zone b are absent too.
func (c *testCluster) recoverWithoutHolders(change func()) {
	c.outwaitsZone = true
	c.commitOnlyOnZoneB(change)
	c.isolate(c.listZoneNodes('b')...)
	c.restartZones("ac")
	time.Sleep(absenceTimeout)
	c.requireValue(1, "key", "version 1")
}

func TestDivergedShardIsKeptOnAStoreWithoutItsParent(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 2}, func(_ *testing.T, c *testCluster) {
		holder := c.Nodes[10]
		c.recoverWithoutHolders(func() {
			c.putSecondVersionInNewShard()
			c.replaceVoter(2, c.Nodes[1].StoreID, holder.StoreID)
			time.Sleep(time.Second)
		})
		c.replaceVoter(1, c.Nodes[0].StoreID, c.Nodes[9].StoreID)
		time.Sleep(10 * time.Second)
		c.replaceVoter(1, c.Nodes[9].StoreID, c.Nodes[0].StoreID)
		c.publishDirectory()
		c.requireKeptAndReported(holder)
	})
}

func TestDivergedReplicaIsKeptAfterItsReplacementAndAMerge(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(t *testing.T, c *testCluster) {
		c.splitFirstShard("m", 2)
		c.moveLeaderToNode(1, c.Nodes[0]) // So shard 1 has no election while zone c is down, and does not diverge.
		c.recoverWithoutZoneB(func() { c.put(2, "right", "version 2"); time.Sleep(time.Second) })
		zoneB := c.listZoneNodes('b')
		for index, old := range zoneB[:3] {
			c.replaceVoter(2, old.StoreID, zoneB[3+index].StoreID)
		}
		time.Sleep(time.Second)
		require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes))
		time.Sleep(time.Second)
		c.requireKeptAndReported(zoneB[:3]...)
	})
}

// freezeSecondShard keeps shard 1 from absorbing shard 2 until revokeLeases is reset.
func (c *testCluster) freezeSecondShard() {
	var callCount atomic.Int64
	c.application.revokeLeases.Store(new(func(context.Context) error {
		if callCount.Add(1) > 1 {
			return errors.New("shard 1 cannot revoke its leases")
		}
		return nil
	}))
	require.NoError(c.test, c.getLeaderReplica(2).Merge(c.test.Context(), journal.MaxMergeBytes))
	time.Sleep(time.Second)
}

func TestShardThatIsFrozenOnlyInADivergedHistoryIsNotAbsorbed(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.splitFirstShard("m", 2)
		c.recoverWithoutZoneB(c.freezeSecondShard)
		c.application.revokeLeases.Store(nil)
		c.put(2, "right", "version 3")
		c.Network.Heal()
		time.Sleep(15 * time.Second)
		c.requireValue(2, "right", "version 3")
		require.Contains(t, c.Nodes[1].Store.ListDivergedShards(), topology.ShardID(2))
	})
}

func TestMergeInADivergedHistoryDeletesNoServingShard(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.splitFirstShard("m", 2)
		c.recoverWithoutZoneB(func() {
			require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes))
			time.Sleep(time.Second)
			c.publishDirectory() // A gateway can keep this map through the rollback.
		})
		c.put(2, "right", "version 3")
		c.crashZones("b")
		c.Network.Heal()
		// Zone b does not know of the divergence while it is passive.
		for range 4 {
			c.restartZones("b")
			time.Sleep(recoveryWait)
		}
		for _, node := range c.listOthers(c.listZoneNodes('b')...) {
			require.NotNil(t, node.Store.Replica(2), node.Name)
		}
		c.requireValue(2, "right", "version 3")
	})
}

// The operator rebuilds shard 2 from voters that have lost its merge. Shard 1 recovers later, with the merge.
func TestRebuiltShardIsKeptWhenItsLostMergeReturns(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.splitFirstShard("m", 2)
		c.commitOnlyOnZoneB(func() {
			require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), journal.MaxMergeBytes))
			time.Sleep(time.Second)
		})
		c.isolate(c.listZoneNodes('b')...)
		c.restartZones("ac")
		c.requireNoLeader(2)
		admin := c.Nodes[0]
		lost := c.findLostShards(admin)
		require.Len(t, lost, 2)
		require.True(t, lost[1].MayLoseWrites)
		require.NoError(t, lost[1].Rebuild(t.Context(), admin.Transport, admin.View))
		c.put(2, "right", "version 2")
		time.Sleep(time.Second)
		c.requireKeptAndReported(c.listOthers(c.listZoneNodes('b')...)...)
		require.True(t, c.FindLeader(2) == nil, "two shards serve the same keys")
	})
}
