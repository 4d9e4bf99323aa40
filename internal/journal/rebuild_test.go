package journal_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

func (c *testCluster) findLostShards(from *node) []journal.LostShard {
	time.Sleep(journal.LostShardDelay + time.Second)
	return journaltest.PlanRecovery(c.test.Context(), from.Transport, from.View).ListLostShards()
}

func acceptEveryShard(journal.LostShard) bool { return true }

func TestShardIsRebuiltFromItsMostCurrentSurvivor(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		survivors, gone := []*node{c.Nodes[0], c.Nodes[1]}, c.Nodes[2:9]
		c.Crash(survivors[0])
		c.put(1, "key", "value")
		time.Sleep(time.Second)
		require.Empty(t, c.findLostShards(survivors[1]))
		for _, node := range gone {
			c.Crash(node)
		}
		c.Restart(survivors[0])
		c.Restart(survivors[1])

		lost := c.findLostShards(survivors[0])
		require.Len(t, lost, 1)
		require.Equal(t, []uint64{survivors[1].StoreID, survivors[0].StoreID}, lost[0].Survivors)
		require.True(t, lost[0].MayLoseWrites)
		require.Len(t, lost[0].NewVoters, 6)
		require.NoError(t, lost[0].Rebuild(t.Context(), survivors[0].Transport, survivors[0].View))
		c.requireValue(1, "key", "value")
		c.put(1, "key", "new")
		c.requireConvergence(1)

		for _, node := range gone {
			c.Restart(node)
		}
		for _, node := range gone {
			c.WaitUntil("the returned voter is removed", func() bool {
				require.NotContains(t, listNames(gone), c.WaitForLeader(1).Name)
				return node.Store.Replica(1) == nil
			})
		}
		c.replaceVoter(1, 0, c.Nodes[2].StoreID)
		require.Len(t, c.getLeaderReplica(1).Shard().Voters, 7)
		c.requireConvergence(1)
		c.requireValue(1, "key", "new")
	})
}

func TestRestartedBareMajorityIsRebuiltWithoutLoss(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		for _, node := range c.Nodes[5:] {
			c.Crash(node)
		}
		c.put(1, "key", "value")
		for _, node := range c.Nodes[:5] {
			c.Restart(node)
		}
		lost := c.findLostShards(c.Nodes[0])
		require.Len(t, lost, 1)
		require.True(t, lost[0].HasMajority)
		require.True(t, lost[0].MayLoseWrites, "no survivor can prove that its disk is intact")
		require.Equal(t, lost[0].Survivors, lost[0].UnrestoredSurvivors)
		require.NoError(t, lost[0].Rebuild(t.Context(), c.Nodes[0].Transport, c.Nodes[0].View))
		c.requireValue(1, "key", "value")
	})
}

func TestPartitionedIntactMajorityIsRebuiltWithoutLoss(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.crashEach(c.Nodes[5:])
		c.put(1, "key", "value")
		c.Network.Partition(listNames(c.Nodes[:2]), listNames(c.Nodes[2:]))
		admin := c.NewTransport("admin")
		time.Sleep(2 * journal.LostShardDelay)
		lost := journal.FindLostShards(t.Context(), admin, c.Nodes[0].View)
		require.Len(t, lost, 1)
		require.False(t, lost[0].MayLoseWrites)
		require.NoError(t, lost[0].FenceSurvivors(t.Context(), admin, c.Nodes[0].View))
		// The markers keep the proof, so the rebuild resumes without an operator.
		c.killEach(c.Nodes)
		c.Network.Heal()
		c.restartEach(c.Nodes[:5])
		time.Sleep(20 * time.Second)
		c.requireValue(1, "key", "value")
		require.Len(t, c.getLeaderReplica(1).Shard().Voters, 5)
	})
}

func TestRebuildAlsoRebuildsTheShardOfASplitInTheLog(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "z", "value")
		leader := c.WaitForLeader(1)
		replica, survivors := c.getLeaderReplica(1), c.listOthers(leader)[:5]
		lastIndex := replica.Status().LastIndex
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 20 * time.Millisecond})
		var split sync.WaitGroup
		split.Go(func() { _ = replica.Split(t.Context(), []byte("m"), 2) })
		// The crash comes after the followers have logged the split, and before they learn of its commit.
		for survivors[0].Store.Replica(1).Status().LastIndex <= lastIndex {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(5 * time.Millisecond)
		c.isolate(leader)
		for _, node := range c.Nodes {
			c.Crash(node)
		}
		split.Wait()
		for _, node := range survivors {
			c.Restart(node)
		}
		require.Len(t, c.findLostShards(survivors[0]), 1)
		c.rebuildWithoutLoss(survivors[0], 2)
		c.requireValue(2, "z", "value")
	})
}

func TestRebuildWaitsForASurvivorThatMissedASplit(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		survivors := c.listOthers(c.WaitForLeader(1))[:5]
		c.Crash(survivors[0])
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		time.Sleep(time.Second)
		for _, node := range c.listOthers(survivors[0]) {
			c.Crash(node)
		}
		for _, node := range survivors {
			c.Restart(node)
		}
		lost := c.findLostShards(survivors[0])
		require.Len(t, lost, 2)
		require.False(t, lost[1].HasMajority, "the first survivor has no replica of shard 2")
		c.rebuildWithoutLoss(survivors[0], 2)
		c.requireValue(2, "z", "value")
	})
}

func TestRebuildDoesNotReportAShardWhoseLeaderItCannotReach(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		for index, spare := range c.Nodes[9:12] {
			c.replaceVoter(2, c.Nodes[index].StoreID, spare.StoreID)
		}
		time.Sleep(time.Second)
		// Shard 1 keeps five voters, one of them rebooted. Shard 2 keeps eight, of which admin reaches five followers.
		c.moveLeaderToNode(2, c.Nodes[9])
		c.crashEach(c.Nodes[:4])
		c.Restart(c.Nodes[4])
		time.Sleep(journal.LostShardDelay + time.Second)
		admin := c.Nodes[12]
		for _, node := range c.Nodes[9:12] {
			c.Network.SetBlocked(admin.Name, node.Name, true)
		}
		outcomes := journal.PlanRecovery(t.Context(), admin.Transport, admin.View, nil).Execute(t.Context(), acceptEveryShard)
		require.Len(t, outcomes, 1)
		require.True(t, outcomes[0].IsRebuilt && outcomes[0].Shard.Id == 1, "%+v", outcomes[0])
		c.put(2, "z", "value")
	})
}

func TestOnlyVoterIsRebuiltAgainAfterItsRestart(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		survivor := c.Nodes[0]
		c.put(1, "key", "value")
		time.Sleep(time.Second)
		for _, node := range c.listOthers(survivor) {
			c.Crash(node)
		}
		c.rebuildAll(survivor)
		c.put(1, "key", "new")
		require.Empty(t, c.findLostShards(survivor))

		c.Crash(survivor)
		c.Restart(survivor)
		lost := c.findLostShards(survivor)
		require.Len(t, lost, 1)
		require.True(t, lost[0].MayLoseWrites)
		require.True(t, lost[0].HasMajority)
		require.NoError(t, lost[0].Rebuild(t.Context(), survivor.Transport, survivor.View))
		c.requireValue(1, "key", "new")
	})
}

func (c *testCluster) rebuildWithoutLoss(from *node, expectedCount int) {
	c.test.Helper()
	outcomes := journal.PlanRecovery(c.test.Context(), from.Transport, from.View, nil).Execute(c.test.Context(), func(lost journal.LostShard) bool { return lost.HasMajority })
	require.Len(c.test, outcomes, expectedCount)
	for _, outcome := range outcomes {
		require.True(c.test, outcome.IsRebuilt, "shard %d: %v", outcome.Shard.Id, outcome.Err)
	}
}

func TestRebuildFromBeforeASplitLeavesTheOtherHalfAlone(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		stale := c.getFollower()
		c.Crash(stale)
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		spare := c.Nodes[9+(stale.ID-1)%3]
		c.replaceVoter(2, stale.StoreID, spare.StoreID)
		time.Sleep(time.Second)
		for _, node := range c.listOthers(stale, spare) {
			c.Crash(node)
		}
		c.Restart(stale)
		lost := c.findLostShards(stale)
		require.Len(t, lost, 2)
		for _, shard := range lost {
			require.NoError(t, shard.Rebuild(t.Context(), stale.Transport, stale.View))
		}
		require.Equal(t, []byte("m"), c.getLeaderReplica(1).Shard().EndKey)
		c.requireValue(2, "z", "value")
	})
}

// rebuildAll rebuilds every lost shard that has a survivor.
func (c *testCluster) rebuildAll(from *node) {
	c.test.Helper()
	for _, shard := range c.findLostShards(from) {
		require.NoError(c.test, shard.Rebuild(c.test.Context(), from.Transport, from.View))
	}
}

func TestRebuildFromBeforeASplitAbsorbsTheFrozenHalf(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		stale := c.getFollower()
		c.Crash(stale)
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		spare := c.Nodes[9+(stale.ID-1)%3]
		c.replaceVoter(2, stale.StoreID, spare.StoreID)
		time.Sleep(time.Second)
		require.NotEqual(t, c.WaitForLeader(1).Name, c.WaitForLeader(2).Name)
		c.Crash(c.WaitForLeader(1))
		require.NoError(t, c.getLeaderReplica(2).Merge(t.Context(), 1000))
		time.Sleep(200 * time.Millisecond)
		for _, node := range c.listOthers(stale, spare) {
			c.Crash(node)
		}
		c.Restart(stale)
		c.rebuildAll(stale)
		c.waitForOwner(1, "z")
		c.requireValue(1, "z", "value")
	})
}

func TestRebuildReportsALostShardWhoseSurvivorRestartsRepeatedly(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		c.replaceVoter(2, c.Nodes[8].StoreID, c.Nodes[11].StoreID)
		time.Sleep(time.Second)
		for _, node := range c.Nodes[:5] {
			c.Crash(node)
		}
		time.Sleep(journal.LostShardDelay + time.Second)
		restartSurvivor := func() { c.Crash(c.Nodes[11]); c.Restart(c.Nodes[11]); time.Sleep(time.Second) }
		restartSurvivor()
		ctx, cancel := context.WithCancel(t.Context())
		var outcomes []journal.LostShard
		go func() {
			defer cancel()
			outcomes = journaltest.PlanRecovery(ctx, c.Nodes[12].Transport, c.Nodes[12].View).Execute(ctx, acceptEveryShard)
		}()
		for time.Sleep(2300 * time.Millisecond); ctx.Err() == nil; time.Sleep(2 * time.Second) {
			restartSurvivor()
		}
		require.Len(t, outcomes, 2, "shard 2 has four of nine voters, and must be rebuilt or reported")
	})
}
