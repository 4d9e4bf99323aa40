package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/topology"
)

var withTwoSpares = journaltest.Config{SpareNodeCount: 2}

// rebuildAbsorbedShard rebuilds shard 2, which starts at "p", on a spare node that has missed its merge into shard 1.
// prepare runs before the spare joins shard 2. The voters of shard 1 stay stopped.
func (c *testCluster) rebuildAbsorbedShardAlone(prepare, afterMerge func()) {
	survivor, majority := c.Nodes[9], c.Nodes[:9]
	c.split(1, "p", 2)
	prepare()
	c.replaceVoter(2, c.Nodes[0].StoreID, survivor.StoreID)
	c.put(2, "q", "base")
	time.Sleep(time.Second)
	c.publishDirectory()
	c.Kill(survivor)
	c.merge(1, 2)
	c.put(1, "a", "majority")
	c.put(1, "q", "majority")
	afterMerge()
	time.Sleep(2 * journal.LostShardDelay)
	c.killEach(majority)
	c.restartEach(c.Nodes[9:])
	c.rebuildAllLostShards(survivor)
	c.put(2, "q", "rebuilt")
	c.publishDirectory()
}

// rebuildAbsorbedShard also restarts the voters of shard 1.
func (c *testCluster) rebuildAbsorbedShard(prepare, afterMerge func()) {
	c.rebuildAbsorbedShardAlone(prepare, afterMerge)
	c.restartEach(c.Nodes[:9])
	time.Sleep(2 * journal.LostShardDelay)
}

func (c *testCluster) listOverlappedShards() []topology.ShardID {
	admin := c.Nodes[0]
	return journal.SurveyCluster(c.test.Context(), admin.Transport, admin.View).ListOverlappedShards(admin.View.Snapshot())
}

func TestShardThatOverlapsARebuiltShardIsReportedAndTruncated(t *testing.T) {
	runCluster(t, withTwoSpares, func(t *testing.T, c *testCluster) {
		c.rebuildAbsorbedShard(func() {}, func() {})
		require.Equal(t, []topology.ShardID{1}, c.listOverlappedShards())
		lost := c.rebuildAllLostShards(c.Nodes[0])
		require.Len(t, lost, 1)
		require.NoError(t, lost[0].Err)
		require.Equal(t, topology.ShardID(2), lost[0].OverlappingShard)
		require.True(t, lost[0].MayLoseWrites)
		c.requireValue(1, "a", "majority")
		c.requireValue(2, "q", "rebuilt")
		require.Equal(t, "p", string(c.getLeaderReplica(1).Shard().EndKey))
		require.Empty(t, c.listOverlappedShards())
	})
}

// Shard 1 has also absorbed shard 3, of which the survivor has no replica.
func TestKnownIssueOverlapRemainsIfOnlyTheAbsorberHasLaterKeys(t *testing.T) {
	runCluster(t, withTwoSpares, func(t *testing.T, c *testCluster) {
		c.rebuildAbsorbedShard(func() { c.split(2, "t", 3) }, func() {
			c.merge(1, 3)
			c.put(1, "z", "majority")
		})
		lost := c.rebuildAllLostShards(c.Nodes[0])
		require.Len(t, lost, 1)
		c.requireValue(1, "z", "majority")
		knownissue.ExpectFailure(t, lost[0].Err)
	})
}

func TestLeaderlessAbsorberKeepsTheKeysThatNoOtherShardHas(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{1, 4} {
		t.Run(fmt.Sprintf("%d voters", voterCount), func(t *testing.T) {
			runCluster(t, withTwoSpares, func(t *testing.T, c *testCluster) {
				c.rebuildAbsorbedShardAlone(func() { c.split(2, "t", 3) }, func() {
					c.merge(1, 3)
					c.put(1, "z", "majority")
				})
				c.restartEach(c.Nodes[:voterCount])
				lost := c.rebuildAllLostShards(c.Nodes[9])
				require.NotEmpty(t, lost)
				require.ErrorContains(t, lost[0].Err, "only shard 1 has the keys from 74")
				c.restartEach(c.Nodes[voterCount:9])
				time.Sleep(2 * journal.LostShardDelay)
				c.requireValue(1, "z", "majority")
			})
		})
	}
}

func TestLeaderlessAbsorberIsTruncatedIfAllItsKeysHaveAShard(t *testing.T) {
	runCluster(t, withTwoSpares, func(t *testing.T, c *testCluster) {
		c.rebuildAbsorbedShardAlone(func() {}, func() {})
		c.restartEach(c.Nodes[:4])
		c.rebuildAllLostShards(c.Nodes[9])
		c.requireValue(1, "a", "majority")
		c.requireValue(2, "q", "rebuilt")
		require.Equal(t, "p", string(c.getLeaderReplica(1).Shard().EndKey))
	})
}

// The stores that have merged shard 2 keep its tombstone, and refuse the result of each rebuild.
func TestKnownIssueRebuildChoosesVotersThatHaveMergedTheShard(t *testing.T) {
	runCluster(t, withTwoSpares, func(t *testing.T, c *testCluster) {
		c.rebuildAbsorbedShard(func() {}, func() {})
		c.rebuildAllLostShards(c.Nodes[0])
		survivor, majority := c.Nodes[9], c.Nodes[:9]
		c.Kill(c.Nodes[10])
		lost := c.rebuildAllLostShards(survivor)
		require.NotEmpty(t, lost)
		time.Sleep(2 * journal.LostShardDelay)
		var violation error
		if survivor.Store.Replica(2).LeaderTerm() == 0 {
			violation = fmt.Errorf("shard 2 has no leader after a rebuild with the voters %v", lost[len(lost)-1].NewVoters)
		}
		knownissue.ExpectFailure(t, violation)

		// The workaround of docs/operations.md.
		c.killEach(majority)
		c.rebuildAllLostShards(survivor)
		c.restartEach(majority)
		time.Sleep(2 * journal.LostShardDelay)
		c.requireValue(1, "a", "majority")
		c.requireValue(2, "q", "rebuilt")
	})
}

func TestKnownIssueSupersededShardStopsKeysBeforeTheRebuiltShard(t *testing.T) {
	runCluster(t, withTwoSpares, func(t *testing.T, c *testCluster) {
		c.rebuildAbsorbedShard(func() {}, func() { c.split(1, "f", 3) })
		c.rebuildAllLostShards(c.Nodes[0])
		time.Sleep(2 * journal.LostShardDelay)
		violation := fmt.Errorf("no shard serves key %q", "g")
		for _, node := range c.Nodes {
			for _, replica := range node.Store.Replicas() {
				if status := replica.Status(); status.IsServing && status.Shard.Contains([]byte("g")) {
					violation = nil
				}
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestRebuildOfTheServingHistoryOmitsDivergedStores(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.recoverWithoutZoneB(c.putSecondVersion)
		c.split(1, "t", 2)
		c.put(2, "z", "serving")
		c.requireDivergedZoneB(1)
		survivor, diverged := c.Nodes[0], c.Nodes[1]
		c.killEach(c.listOthers(survivor, diverged))
		lost := c.rebuildAllLostShards(survivor)
		require.Len(t, lost, 2)
		for _, shard := range lost {
			require.NoError(t, shard.Err)
			require.Equal(t, []topology.StoreID{survivor.StoreID}, shard.NewVoters)
		}
		c.requireValue(1, "key", "version 1")
		c.requireValue(2, "z", "serving")
		require.Equal(t, "version 2", c.dump(diverged.Store.Replica(1))["key"])
	})
}
