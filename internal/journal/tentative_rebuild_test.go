package journal_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// rebuildTentatively leaves only survivors running, and returns the origin of a rebuild of shard 1 that no other voter receives.
func (c *testCluster) rebuildTentatively(survivors []*node) *node {
	c.killEach(c.Nodes)
	c.restartEach(survivors)
	time.Sleep(journal.LostShardDelay)
	lost := c.findLostShards(survivors[0])[0]
	origin := c.getOrigin(lost)
	origin.Store.StallSnapshots()
	ctx, cancel := context.WithTimeout(c.test.Context(), time.Second)
	defer cancel()
	_ = lost.Rebuild(ctx, survivors[0].Transport, survivors[0].View) // The stalled snapshots outlast ctx.
	require.Len(c.test, origin.Store.Replica(1).Shard().Voters, len(survivors))
	return origin
}

// putWithoutZone commits "key" = value while zone is down.
func (c *testCluster) putWithoutZone(zone byte, value string) {
	c.requireConvergence(1)
	c.killEach(c.listZoneNodes(zone))
	c.put(1, "key", value)
	time.Sleep(time.Second)
}

// divergeZoneC rebuilds shard 1 on zone a with "key" = "first". Zone c diverges, and gets the cluster map of that rebuild.
func (c *testCluster) divergeZoneC() {
	c.rebuildOnNodes(c.listZoneNodes('a'), "first")
	c.restartZones("c")
	c.publishDirectory()
	time.Sleep(3 * journal.LostShardDelay)
	c.requireDivergedValue(c.listZoneNodes('c'), "original")
}

// The second rebuild has number 1, and a higher generation than the first, whose cluster map it starts from.
func TestTentativeRebuildRemovesNoReplicaOfAnotherRebuild(t *testing.T) {
	t.Parallel()
	for firstNumber := 1; firstNumber <= 2; firstNumber++ {
		t.Run(fmt.Sprint("number ", firstNumber), func(t *testing.T) {
			runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
				first := c.listZoneNodes('a')
				c.putWithoutZone('a', "original")
				if firstNumber == 2 {
					c.crashZones("bc")
					c.restartEach(first)
					time.Sleep(journal.LostShardDelay)
					require.NoError(t, c.findLostShards(first[0])[0].FenceSurvivors(t.Context(), first[0].Transport, first[0].View))
				}
				c.divergeZoneC()
				generation := c.getLeaderReplica(1).Shard().Generation
				origin := c.rebuildTentatively(c.listZoneNodes('c'))
				require.Greater(t, origin.Store.Replica(1).Shard().Generation, generation)
				c.restartEach(first)
				time.Sleep(3 * journal.LostShardDelay)
				for _, holder := range first {
					require.NotNil(t, holder.Store.Replica(1), holder.Name)
				}
				c.requireValue(1, "key", "first")
			})
		})
	}
}

func TestTentativeReplicaKeepsAWriteThatAnotherRebuildLacks(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.putWithoutZone('c', "first")
		origin := c.rebuildTentatively(c.listZoneNodes('a'))
		c.rebuildOnNodes(c.listZoneNodes('c'), "second")
		c.Restart(origin)
		time.Sleep(3 * journal.LostShardDelay)
		c.requireDivergedValue([]*node{origin}, "first")
		require.ErrorContains(t, c.getLeaderReplica(1).ReplaceVoter(t.Context(), 0, origin.StoreID), "diverged replica")
		c.requireValue(1, "key", "second")
	})
}

// The first rebuild runs on protocol version 2. The second has the same number, a longer log and a higher generation.
func TestRebuildWithoutAHistoryIDDivergesFromOneWithAnID(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		first := c.listZoneNodes('a')
		c.putWithoutZone('a', "original")
		c.publishProtocolVersion(2)
		c.divergeZoneC()
		c.publishProtocolVersion(3)
		c.rebuildOnNodes(c.listZoneNodes('c'), "second")
		for range 10 {
			c.put(1, "key", "second")
		}
		c.restartEach(first)
		time.Sleep(3 * journal.LostShardDelay)
		c.requireDivergedValue(first, "first")
		c.requireValue(1, "key", "second")
	})
}

func TestStateAdoptedBeforeTheLogIsAppliedRemovesNoDivergedReplica(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(_ *testing.T, c *testCluster) {
		first, second := c.listZoneNodes('a'), c.listZoneNodes('c')
		c.requireConvergence(1)
		c.rebuildOnNodes(first, "first")
		c.rebuildOnNodes(second, "second")
		added := c.listZoneNodes('b')[0]
		c.Restart(added)
		c.replaceVoter(1, 0, added.StoreID) // The second rebuild now has the higher generation.
		c.restartEach(first)
		time.Sleep(time.Second)
		first[0].Store.AdoptNewestState(1, second[0].Store)
		time.Sleep(3 * journal.LostShardDelay)
		c.requireDivergedValue(first, "first")
	})
}

// suspendingApplication suspends the worker of the first shard that it opens.
type suspendingApplication struct {
	journal.Application
	resumeWorker func()
}

func (a *suspendingApplication) OpenShard(replica *journal.Replica, reader journal.Reader) (journal.StateMachine, error) {
	if a.resumeWorker == nil {
		a.resumeWorker = replica.SuspendWorker()
	}
	return a.Application.OpenShard(replica, reader)
}

// The crash loses the applied state, so the replica restarts from the tentative result of the first rebuild.
func TestDivergedReplicaIsNotRemovedWhileItsLogIsUnapplied(t *testing.T) {
	var application *suspendingApplication
	configure := func(_ *node, config *journal.Config) {
		if application != nil {
			application.Application, config.Application = config.Application, application
		}
	}
	runCluster(t, journaltest.Config{Configure: configure}, func(t *testing.T, c *testCluster) {
		first := c.listZoneNodes('a')
		c.requireConvergence(1)
		c.rebuildOnNodes(first, "first")
		c.crashEach(first)
		c.rebuildOnNodes(c.listZoneNodes('c'), "second")
		added := c.listZoneNodes('b')[0]
		c.Restart(added)
		c.replaceVoter(1, 0, added.StoreID) // The second rebuild now has the higher generation.
		application = &suspendingApplication{}
		c.Restart(first[0])
		require.Empty(t, c.dump(first[0].Store.Replica(1))["key"], "the applied state survived the crash")
		time.Sleep(3 * journal.LostShardDelay)
		application.resumeWorker()
		time.Sleep(3 * journal.LostShardDelay)
		require.True(t, first[0].Store.HasGroup(1), "the replica was removed")
		c.requireDivergedValue(first[:1], "first")
		c.requireValue(1, "key", "second")
	})
}
