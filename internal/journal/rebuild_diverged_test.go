package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// The former voters get no new cluster map, and do not poll the origin, which they have replaced.
func TestFormerVotersElectNoLeaderAfterARebuildFromADivergedReplica(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 2}, func(t *testing.T, c *testCluster) {
		origin := c.Nodes[1]
		c.recoverWithoutZoneB(c.putSecondVersion)
		c.replaceVoter(1, origin.StoreID, c.Nodes[10].StoreID)
		c.publishDirectory()
		c.requireDivergedZoneB(1)
		others := c.listOthers(origin)
		c.killEach(others)
		lost := c.findLostShards(origin)
		require.Len(t, lost, 1)
		require.False(t, lost[0].HasMajority)
		require.NoError(t, lost[0].Rebuild(t.Context(), origin.Transport, origin.View))
		c.restartEach(others)
		for start := time.Now(); time.Since(start) < 3*recoveryWait; time.Sleep(50 * time.Millisecond) {
			for _, node := range others {
				replica := node.Store.Replica(1)
				require.False(t, replica != nil && replica.Status().IsLeader, "node %s leads the former membership", node.Name)
			}
		}
		c.requireValue(1, "key", "version 2")
	})
}

// divergeBeforeRangeChange leaves only the returned node running. Its replica of shard 2, from "m" to "t", has diverged
// with "right" = "version 2", and its cluster map shows the result of changeRange in the serving history.
func (c *testCluster) divergeBeforeRangeChange(changeRange func(*testCluster)) *node {
	c.splitFirstShard("t", 3)
	c.splitFirstShard("m", 2)
	c.moveLeaderToNode(1, c.Nodes[0]) // So shards 1 and 3 have no election while zone c is down, and do not diverge.
	c.moveLeaderToNode(3, c.Nodes[0])
	c.recoverWithoutZoneB(func() { c.put(2, "right", "version 2"); time.Sleep(time.Second) })
	returned := c.listZoneNodes('b')[0]
	time.Sleep(time.Second)
	changeRange(c)
	time.Sleep(5 * time.Second)
	c.publishDirectory()
	c.requireKeptAndReported(returned)
	c.killEach(c.listOthers(returned))
	return returned
}

func (c *testCluster) splitSecondShard() { c.split(2, "p", 4) }

func (c *testCluster) rebuildAllLostShards(admin *node) []journal.LostShard {
	time.Sleep(2 * journal.LostShardDelay)
	return journal.RebuildLostShards(c.test.Context(), admin.Transport, admin.View, func(journal.LostShard) bool { return true })
}

var rangeChanges = map[string]func(*testCluster){
	"split": (*testCluster).splitSecondShard,
	"merge": func(c *testCluster) {
		zoneB := c.listZoneNodes('b')
		for index, replaced := range zoneB[:3] {
			c.replaceVoter(2, replaced.StoreID, zoneB[3+index].StoreID)
		}
		time.Sleep(time.Second)
		require.NoError(c.test, c.getLeaderReplica(2).Merge(c.test.Context(), journal.MaxMergeBytes))
	},
}

func TestRebuildIsRefusedIfTheRangeOfADivergedShardHasChanged(t *testing.T) {
	t.Parallel()
	for name, changeRange := range rangeChanges {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(t *testing.T, c *testCluster) {
				origin := c.divergeBeforeRangeChange(changeRange)
				outcomes := c.rebuildAllLostShards(origin)
				require.NotEmpty(t, outcomes)
				for _, outcome := range outcomes {
					require.ErrorContains(t, outcome.Err, "diverged shard 2")
				}
				c.restartEach(c.listOthers(origin))
				c.requireKeptAndReported(origin)
				c.requireValue(1, "key", "version 1")
			})
		})
	}
}

// The restarted replica reaches no voter of the other history, so only its log shows the divergence.
func TestRebuildAfterARestartKeepsTheRangeOfADivergedShard(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(t *testing.T, c *testCluster) {
		origin := c.divergeBeforeRangeChange((*testCluster).splitSecondShard)
		clusterMap := origin.View.Snapshot().CloneVT()
		for range 3 {
			c.Restart(origin)
			origin.View.Update(clusterMap)
			outcomes := c.rebuildAllLostShards(origin)
			require.Contains(t, c.dump(origin.Store.Replica(2)), "right")
			require.NotEmpty(t, outcomes)
			for _, outcome := range outcomes {
				require.ErrorContains(t, outcome.Err, "diverged shard 2")
			}
		}
	})
}

// The origin has run protocol version 2, which logs no divergence, and has not reached a controller since its upgrade.
func TestRebuildAfterAnUpgradeKeepsTheRangeOfADivergedShard(t *testing.T) {
	t.Parallel()
	for name, changeRange := range rangeChanges {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(t *testing.T, c *testCluster) {
				origin := c.divergeBeforeRangeChange(changeRange)
				clusterMap := origin.View.Snapshot().CloneVT()
				clusterMap.Nodes[origin.ID-1].ProtocolVersion = 2
				time.Sleep(time.Second) // No message of the other history is then in flight.
				origin.Store.ClearDivergence()
				time.Sleep(time.Second)
				c.Restart(origin)
				clusterMap.Version++
				origin.View.Update(clusterMap)
				outcomes := c.rebuildAllLostShards(origin)
				require.NotNil(t, origin.Store.Replica(2))
				require.Contains(t, c.dump(origin.Store.Replica(2)), "right")
				require.NotEmpty(t, outcomes)
				for _, outcome := range outcomes {
					require.ErrorContains(t, outcome.Err, "different key ranges")
				}
			})
		})
	}
}

func TestRebuildDuringAnUpgradeKeepsADivergedHistoryWithTheSameRange(t *testing.T) {
	runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(t *testing.T, c *testCluster) {
		origin := c.divergeBeforeRangeChange(func(*testCluster) {})
		c.publishProtocolVersion(2)
		outcomes := c.rebuildAllLostShards(origin)
		require.Len(t, outcomes, 3)
		c.requireValue(2, "right", "version 2")
	})
}

func TestLoggedDivergenceEndsOnceTheReplicaHasALeader(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.recoverWithoutZoneB(c.putSecondVersion)
		c.requireDivergedZoneB(1)
		c.crashZones("ac")
		origin := c.listZoneNodes('b')[0]
		isDivergedAfterRestart := func() bool {
			c.restartZones("b")
			time.Sleep(2 * recoveryWait)
			nodes := []*topology.Node{origin.View.Snapshot().FindNode(origin.ID)}
			return journal.SurveyNodes(t.Context(), origin.Transport, origin.View, nodes)[0].Replicas[0].IsDiverged
		}
		require.True(t, isDivergedAfterRestart())
		c.rebuildAll(origin)
		c.requireValue(1, "key", "version 2")
		time.Sleep(time.Second)
		require.False(t, isDivergedAfterRestart())
	})
}
