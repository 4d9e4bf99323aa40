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
	return journaltest.PlanRecovery(c.test.Context(), admin.Transport, admin.View).Execute(c.test.Context(), acceptEveryShard)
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

// After a restart the replica reaches no voter of the other history, and only its log shows the divergence.
func TestRebuildKeepsTheRangeOfADivergedShard(t *testing.T) {
	t.Parallel()
	for name, changeRange := range rangeChanges {
		t.Run(name, func(t *testing.T) {
			runCluster(t, journaltest.Config{SpareNodeCount: 8}, func(t *testing.T, c *testCluster) {
				origin := c.divergeBeforeRangeChange(changeRange)
				if name == "split" {
					c.Restart(origin)
				}
				require.NoError(t, c.forceRecovery(origin, false))
				c.requireValue(2, "right", "version 2")
				c.requireRanges("1:-m", "2:m-t", "3:t-")
			})
		})
	}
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
