package journal_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// forceRecovery runs a forced recovery on the nodes that are up. The others must stay down.
func (c *testCluster) forceRecovery(admin *node, discardsLostRanges bool) error {
	ctx := c.test.Context()
	forced := journaltest.AdoptIncarnation(admin.View, journal.PlanRecovery(ctx, admin.Transport, admin.View, nil).ListStores())
	forced.DiscardsLostRanges = discardsLostRanges
	outcomes, err := journal.RebuildAfterExclusion(ctx, admin.Transport, admin.View, forced)
	for _, outcome := range outcomes {
		err = errors.Join(err, outcome.Err)
	}
	return err
}

// requireRanges publishes and returns the directory. Every shard of it must have a leader, and match expected as
// "ID:start-end", with the ID "empty" if it replaces a discarded range.
func (c *testCluster) requireRanges(expected ...string) (directory []*topology.Shard) {
	c.test.Helper()
	time.Sleep(2 * journal.LostShardDelay)
	c.publishDirectory()
	var actual []string
	directory = c.Nodes[0].View.Snapshot().Shards
	for _, shard := range directory {
		require.True(c.test, shard.EqualVT(c.getLeaderReplica(shard.Id).Shard()), "the leader has %v, the directory %v", c.getLeaderReplica(shard.Id).Shard(), shard)
		id := fmt.Sprint(shard.Id)
		if shard.Id >= 1<<32 {
			id = "empty"
		}
		actual = append(actual, fmt.Sprintf("%s:%s-%s", id, shard.StartKey, shard.EndKey))
	}
	require.Equal(c.test, expected, actual)
	return directory
}

// keepOnly publishes the directory, and leaves only members running.
func (c *testCluster) keepOnly(members ...*node) {
	time.Sleep(time.Second)
	c.publishDirectory()
	c.killEach(c.Nodes)
	c.restartEach(members)
}

func (c *testCluster) listDiscardedShards(admin *node, lineages journal.Lineages) []topology.ShardID {
	return journal.SurveyCluster(c.test.Context(), admin.Transport, admin.View).ListDiscardedShards(lineages)
}

func TestMinorityIsRebuiltOnlyInAnIncarnationWhoseMembersAllAnswer(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.put(1, "key", "value")
		admin, members := c.Nodes[0], c.Nodes[:4]
		c.keepOnly(members...)
		time.Sleep(2 * journal.LostShardDelay)
		plan := func(forced *journal.ForcedRecovery) journal.LostShard {
			return journal.PlanRecovery(t.Context(), admin.Transport, admin.View, forced).ListLostShards()[0]
		}
		rebuild := func(lost journal.LostShard) error { return lost.Rebuild(t.Context(), admin.Transport, admin.View) }
		require.ErrorIs(t, rebuild(plan(nil)), journal.ErrExclusionRequired)
		require.ErrorIs(t, rebuild(plan(&journal.ForcedRecovery{})), journal.ErrExclusionRequired)

		withAbsentMember := journaltest.AdoptIncarnation(admin.View, listStoreIDs(c.Nodes[:5]))
		require.ErrorIs(t, rebuild(plan(nil)), journal.ErrExclusionRequired, "an earlier incarnation excludes no current voter")
		require.ErrorContains(t, rebuild(plan(withAbsentMember)), `does not answer: node "b2"`)

		outdated := plan(journaltest.AdoptIncarnation(admin.View, listStoreIDs(members)))
		current := journaltest.AdoptIncarnation(admin.View, listStoreIDs(members))
		require.ErrorIs(t, rebuild(outdated), journal.ErrExclusionRequired)
		require.NoError(t, rebuild(plan(current)))
		c.requireValue(1, "key", "value")
	})
}

func TestForcedRecoveryKeepsTheKeysOfASplitThatOnlyTheDirectoryHas(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		member := c.Nodes[0]
		c.put(1, "z", "before the split")
		c.requireConvergence(1)
		c.Kill(member)
		c.split(1, "m", 2)
		c.put(2, "z", "after the split")
		excluded := c.Nodes[1].Store.GetLineages(nil)
		c.keepOnly(member)
		require.NoError(t, c.forceRecovery(member, false))
		c.requireRanges("1:-")
		c.requireValue(1, "z", "before the split")
		require.Equal(t, []topology.ShardID{2}, c.listDiscardedShards(member, excluded))
	})
}

func TestForcedRecoveryKeepsTheKeysOfAMergeThatOnlyTheDirectoryHas(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		c.split(2, "t", 3)
		c.put(2, "n", "value")
		c.requireConvergence(2)
		member := c.listOthers(c.WaitForLeader(1), c.WaitForLeader(2), c.WaitForLeader(3))[0]
		unchanged := member.Store.GetLineages(nil)
		c.Kill(member)
		c.merge(1, 2)
		c.keepOnly(member)
		require.NoError(t, c.forceRecovery(member, false))
		c.requireRanges("1:-m", "2:m-t", "3:t-")
		require.Empty(t, c.listDiscardedShards(member, unchanged))
		c.merge(1, 2)
		c.merge(1, 3)
		c.requireValue(1, "n", "value")
		require.Empty(t, c.listDiscardedShards(member, unchanged))
	})
}

// Only the log of the member of shard 1 has the last write of shard 2, in its entry of the merge.
func TestForcedRecoveryAppliesAMergeInTheLog(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		member, stale := c.Nodes[0], c.Nodes[9]
		c.replaceVoter(2, member.StoreID, stale.StoreID)
		c.moveLeaderToNode(1, c.Nodes[1])
		c.moveLeaderToNode(2, c.Nodes[1])
		c.WaitUntil("the replaced voter is removed", func() bool { return !member.Store.HasGroup(2) })
		c.publishDirectory()
		c.Kill(stale)
		c.put(2, "z", "value")
		lastIndex := member.Store.Replica(1).Status().LastIndex
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: 20 * time.Millisecond})
		var merge sync.WaitGroup
		right := c.getLeaderReplica(2)
		merge.Go(func() { _ = right.Merge(t.Context(), journal.MaxMergeBytes) })
		c.WaitUntil("the member has logged the merge", func() bool { return member.Store.Replica(1).Status().LastIndex > lastIndex })
		c.isolate(member)
		time.Sleep(5 * time.Millisecond)
		c.killEach(c.listOthers(member))
		merge.Wait()
		require.Equal(t, "m", string(member.Store.Replica(1).Shard().EndKey), "the merge is already applied")
		c.Network.Heal()
		c.Restart(stale)
		require.NoError(t, c.forceRecovery(member, false))
		c.requireRanges("1:-")
		c.requireValue(1, "z", "value")
	})
}

// The second member has seen shard 2 merged, and has no replica of the shard that absorbed it.
func TestForcedRecoveryRevivesAShardOnAStoreWithItsTombstone(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.split(1, "m", 2)
		stale, withTombstone := c.Nodes[0], c.Nodes[10]
		c.replaceVoter(2, c.Nodes[1].StoreID, withTombstone.StoreID)
		c.put(2, "z", "value")
		c.requireConvergence(2)
		c.Kill(stale)
		c.merge(1, 2)
		c.publishDirectory() // A voter that has missed the freeze learns of the merge only from the directory.
		c.WaitUntil("the merged replica is removed", func() bool { return !withTombstone.Store.HasGroup(2) })
		c.keepOnly(stale, withTombstone)
		require.NoError(t, c.forceRecovery(stale, false))
		c.requireRanges("1:-m", "2:m-")
		c.requireValue(2, "z", "value")
		require.Len(t, c.getLeaderReplica(2).Shard().Voters, 2)
	})
}

func TestRangeWithoutAReplicaIsDiscardedOnlyOnRequest(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.split(1, "g", 2)
		c.split(2, "m", 3)
		c.split(3, "t", 4)
		members := c.Nodes[:2]
		for index, member := range members {
			c.replaceVoter(2, member.StoreID, c.Nodes[9+index].StoreID)
			c.replaceVoter(3, member.StoreID, c.Nodes[9+index].StoreID)
		}
		c.put(3, "n", "lost")
		c.put(4, "z", "value")
		time.Sleep(3 * recoveryWait)
		admin, excluded := members[0], c.Nodes[9].Store.GetLineages(nil)
		c.keepOnly(members...)
		require.ErrorIs(t, c.forceRecovery(admin, false), journal.ErrRangeWithoutReplica)
		require.Len(t, admin.Store.Replica(1).Shard().Voters, 9, "the refused recovery has rebuilt a shard")

		require.NoError(t, c.forceRecovery(admin, true))
		empty := c.requireRanges("1:-g", "empty:g-m", "empty:m-t", "4:t-")[2].Id
		c.requireValue(empty, "n", "")
		c.put(empty, "n", "new")
		require.Equal(t, []topology.ShardID{2, 3}, c.listDiscardedShards(admin, excluded))
		require.True(t, journal.SurveyCluster(t.Context(), admin.Transport, admin.View).CanReplaceVoters(c.Nodes[9].ID))
		c.merge(empty, 4)
		c.killEach(members)
		c.restartEach(members)
		c.requireValue(empty, "n", "new")
		c.requireValue(empty, "z", "value")
	})
}

// No directory lists shards 2 and 3. The rebuild of shard 1 ends it at shard 2, and so deletes its keys from "t".
func TestRangeThatATruncationUncoversCountsAsLost(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		stale, spare := c.Nodes[0], c.Nodes[9]
		c.Kill(stale)
		c.split(1, "m", 2)
		c.split(2, "t", 3)
		c.replaceVoter(2, stale.StoreID, spare.StoreID)
		time.Sleep(time.Second)
		c.killEach(c.listOthers(spare))
		c.Restart(stale)
		require.ErrorContains(t, c.forceRecovery(stale, false), `no reachable node has a replica of the keys from "t" to ""`)
		require.NoError(t, c.forceRecovery(stale, true))
		c.requireRanges("1:-m", "2:m-t", "empty:t-")
	})
}

func TestRootShardIsNeverDiscarded(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.keepOnly(c.Nodes[9:]...)
		require.ErrorContains(t, c.forceRecovery(c.Nodes[9], true), "root shard")
	})
}

func TestForcedRecoveryRefusesTwoHistoriesOfAKey(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.recoverWithoutZoneB(c.putSecondVersion)
		c.split(1, "t", 2)
		c.put(2, "z", "serving")
		c.requireDivergedZoneB(1)
		serving, diverged := c.Nodes[0], c.Nodes[1]
		c.killEach(c.listOthers(serving, diverged))
		require.ErrorContains(t, c.forceRecovery(serving, true), "one history on the nodes [a1] and another on [b1]")
		c.Kill(diverged)
		require.NoError(t, c.forceRecovery(serving, false))
		c.requireValue(1, "key", "version 1")
		c.requireValue(2, "z", "serving")
	})
}

func TestRebuildWithoutLossOmitsDivergedStores(t *testing.T) {
	runCluster(t, withSpares, func(t *testing.T, c *testCluster) {
		c.recoverWithoutZoneB(c.putSecondVersion)
		c.requireDivergedZoneB(1)
		diverged := c.Nodes[1]
		c.replaceVoter(1, diverged.StoreID, c.Nodes[10].StoreID)
		members := []*node{c.Nodes[0], c.Nodes[2], c.Nodes[3], c.Nodes[5], c.Nodes[10]}
		c.crashEach(c.listOthers(diverged))
		c.restartEach(members)
		lost := c.findLostShards(members[0])
		require.Len(t, lost, 1)
		require.False(t, lost[0].NeedsExclusion())
		require.ElementsMatch(t, listStoreIDs(members), lost[0].NewVoters)
	})
}

// The two rebuilds exclude nobody, as in release 0.3.
func TestForcedRecoveryEndsAnExistingFork(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		first, second := c.listZoneNodes('a'), c.listZoneNodes('c')
		c.requireConvergence(1)
		c.rebuildOnNodes(first, "first")
		c.split(1, "m", 2)
		c.rebuildOnNodes(second, "second")
		c.restartEach(first)
		c.requireNoLeaderOn(first, 2*journal.LostShardDelay)
		c.killEach(second[1:])
		require.ErrorContains(t, c.forceRecovery(first[0], true), "one history on the nodes [c1] and another on [a1 a2 a3]")

		c.keepOnly(first...)
		c.requireNoLeaderOn(first, 2*journal.LostShardDelay)
		require.True(t, journal.PlanRecovery(t.Context(), first[0].Transport, first[0].View, nil).NeedsExclusion())
		require.NoError(t, c.forceRecovery(first[0], false))
		c.requireRanges("1:-m", "2:m-")
		c.requireValue(1, "key", "first")
		c.requireValue(2, "other", "first")
	})
}
