package journal_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// requireDivergedValue checks that each of holders reports shard 1 as diverged, and keeps "key" = expected.
func (c *testCluster) requireDivergedValue(holders []*node, expected string) {
	c.test.Helper()
	for _, holder := range holders {
		require.Equal(c.test, []topology.ShardID{1}, holder.Store.ListDivergedShards(), holder.Name)
		require.Equal(c.test, expected, c.dump(holder.Store.Replica(1))["key"], holder.Name)
	}
}

// Zone c has a fence with number 1 and no result of that rebuild, so its own rebuild has number 2.
func TestSecondRebuildKeepsTheCommittedWritesOfASkippedRebuild(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		first, second := c.listZoneNodes('a'), c.listZoneNodes('c')
		c.requireConvergence(1)
		c.crashZones("ab")
		require.NoError(t, c.findLostShards(second[0])[0].FenceSurvivors(t.Context(), second[0].Transport, second[0].View))
		c.rebuildOnNodes(first, "first")
		c.rebuildOnNodes(second, "second")
		c.restartEach(first)
		time.Sleep(3 * journal.LostShardDelay)
		c.requireDivergedValue(first, "first")
		c.requireValue(1, "key", "second")
	})
}

// rebuildOnNodes leaves only survivors running, rebuilds shard 1 on them, and commits "key" = value.
func (c *testCluster) rebuildOnNodes(survivors []*node, value string) {
	c.killEach(c.Nodes)
	c.restartEach(survivors)
	c.rebuildAllLostShards(survivors[0])
	c.put(1, "key", value)
	c.requireConvergence(1)
	c.put(1, "other", value) // This entry's log record stores the commit index of "key".
	c.requireConvergence(1)
}

// The diverged replicas are a majority of their membership, so only the rebuild excludes them.
func TestDivergedReplicaStaysReportedWhileItIsALearner(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		survivors := c.listZoneNodes('c')
		holders := c.listOthers(survivors...)
		c.isolate(survivors...)
		time.Sleep(time.Second)
		c.put(1, "key", "first")
		c.rebuildAll(survivors[0])
		isServing := func(voter *node) bool { return voter.Store.Replica(1).Status().IsServing }
		c.WaitUntil("a survivor serves", func() bool { return slices.ContainsFunc(survivors, isServing) })
		leader := survivors[slices.IndexFunc(survivors, isServing)].Store.Replica(1)
		time.AfterFunc(time.Second, c.Network.Heal)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorContains(t, leader.ReplaceVoter(ctx, 0, holders[0].StoreID), "diverged replica")
		time.Sleep(2 * journal.LostShardDelay)
		require.Equal(t, []topology.StoreID{holders[0].StoreID}, c.getLeaderReplica(1).Shard().Learners)
		for range 30 {
			time.Sleep(time.Second)
			c.requireDivergedValue(holders, "first")
		}
	})
}

// Both rebuilds have number 1, and each group has all its voters.
func TestOnlyTheLaterOfTwoIndependentRebuildsServes(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"return", "restart of all nodes", "partition"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
				first, second := c.listZoneNodes('a'), c.listZoneNodes('c')
				c.requireConvergence(1)
				c.rebuildOnNodes(first, "first")
				c.rebuildOnNodes(second, "second")
				if fault != "return" {
					c.killEach(second)
					c.restartEach(second)
				}
				if c.restartEach(first); fault == "partition" {
					c.isolate(first...)
					time.Sleep(3 * journal.LostShardDelay)
					c.Network.Heal()
					time.Sleep(recoveryWait)
				}
				acknowledged := c.writeToAllLeaders(4 * journal.LostShardDelay)
				c.requireDivergedValue(first, "first")
				c.requireValue(1, "key", "second")
				c.requireAcknowledgedKeys(acknowledged)
			})
		})
	}
}

// Both rebuilds have number 1, so the log of the second starts at the position of the first one's tentative replica.
func TestLearnerWithTheTentativeResultOfAnotherRebuildGetsASnapshot(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		first, second := c.listZoneNodes('a'), c.listZoneNodes('c')
		c.put(1, "origin", "both")
		c.requireConvergence(1)
		c.killEach(first)
		c.put(1, "origin", "second")
		time.Sleep(time.Second)
		origin := c.rebuildTentatively(first)
		require.Equal(t, "both", c.dump(origin.Store.Replica(1))["origin"])

		c.rebuildOnNodes(second, "second")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.AfterFunc(time.Second, func() { c.Restart(origin) })
		require.NoError(t, c.getLeaderReplica(1).ReplaceVoter(ctx, 0, origin.StoreID))
		time.Sleep(time.Second)
		leader := c.getLeaderReplica(1)
		require.Equal(t, c.dump(leader), c.dump(origin.Store.Replica(1)))
		require.Equal(t, leader.Shard().Voters, origin.Store.Replica(1).Shard().Voters)
	})
}
