package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
)

var firstGroup, secondGroup = []string{"a1", "a2", "b1"}, []string{"b3", "c2", "c3"}

// rebuildInPartition cuts group off from all other nodes, and rebuilds every shard on it.
func (c *testCluster) rebuildInPartition(group []string) {
	c.network.Partition(group, c.listOtherNodes(group...))
	time.Sleep(20 * time.Second)
	c.rebuildWithDataLoss(group[0])
	time.Sleep(10 * time.Second)
	// The nodes find the new leaders, so that no write waits for a former one.
	for _, name := range group {
		c.getContentOrError(name, "bucket", "key")
	}
}

// The first group has the higher generations, and the newer cluster map.
func TestLaterRebuildServesTheRangeThatTheEarlierOneHasSplitOff(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		splitKey := cluster.putAroundSplitKey()
		cluster.network.Partition(firstGroup, cluster.listOtherNodes(firstGroup...))
		cluster.rebuildInPartition(secondGroup)
		for index := range 4 {
			cluster.splitShard(append(slices.Clone(splitKey), byte('e'-index)), uint64(1000+index))
		}
		cluster.waitUntil(func() error { return cluster.putObject("c3", "bucket", "key", "superseded") })
		cluster.rebuildInPartition(firstGroup)
		cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key", "new") })
		cluster.network.Heal()
		time.Sleep(20 * time.Second)
		for _, name := range nineNodes {
			require.Equal(t, "new", cluster.getContentOrError(name, "bucket", "key"), name)
		}
	})
}

func TestStatusNamesTheOnlyRunningVoterOfALaterRebuild(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		cluster.rebuildInPartition(firstGroup)
		cluster.rebuildInPartition(secondGroup)
		cluster.stopNodes(secondGroup[:2])
		// The first group meets c3 before the other nodes. Otherwise it can add one of them, which is then superseded too.
		cluster.network.Heal()
		cluster.network.Partition(append(slices.Clone(firstGroup), "c3"), []string{"a3", "b2", "c1"})
		time.Sleep(10 * time.Second)
		cluster.network.Heal()
		time.Sleep(20 * time.Second)
		_, err := admin.GetStatus(t.Context(), cluster.nodes["a1"])
		require.ErrorContains(t, err, "a rebuild on c3 has superseded the replicas on "+strings.Join(firstGroup, ", "))
		lost := cluster.callRecover(t.Context(), admin.RecoverOptions{})
		require.NotEmpty(t, lost)
		for _, shard := range lost {
			require.Equal(t, []string{"c3"}, shard.Survivors)
			require.ElementsMatch(t, firstGroup, shard.SupersededNodes)
		}
	})
}

// The second group wins the shard of the objects, and the first group wins the root shard and the extent table.
func TestShardsThatKeepDifferentHistoriesInvalidateTheScansOfBoth(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		objectShard := cluster.getView("a1").Snapshot().FindShard(cluster.putAroundSplitKey()).Id
		cluster.network.Partition(firstGroup, cluster.listOtherNodes(firstGroup...))
		time.Sleep(10 * time.Second)
		isObjectShard := func(lost journal.LostShard) bool { return lost.Shard.Id == objectShard }
		journal.RebuildLostShards(t.Context(), cluster.nodes["a1"].transport, cluster.getView("a1"), isObjectShard)
		for _, group := range [][]string{secondGroup, firstGroup} {
			cluster.rebuildInPartition(group)
			cluster.waitUntil(func() error { return cluster.putObject(group[0], "bucket", "key", group[0]) })
		}
		getHash := func(name string) uint64 { return journal.HashRebuilds(cluster.getView(name).Snapshot().Shards) }
		earlierHashes := []uint64{getHash("a1"), getHash("c3")}
		cluster.network.Heal()
		time.Sleep(20 * time.Second)
		for _, name := range nineNodes {
			require.Equal(t, secondGroup[0], cluster.getContentOrError(name, "bucket", "key"), name)
			require.NotContains(t, earlierHashes, getHash(name), name)
		}
	})
}

// createBucketInBothGroups gives "bucket" another ID in each of two rebuilds, and heals the partitions.
func (c *testCluster) createBucketInBothGroups() {
	for _, group := range [][]string{firstGroup, secondGroup} {
		c.rebuildInPartition(group)
		require.NoError(c.t, c.getObjects(group[0]).CreateBucket(c.t.Context(), "bucket"))
		c.waitUntil(func() error { return c.putObject(group[0], "bucket", "key", group[0]) })
	}
	c.network.Heal()
}

func TestNodesOfASupersededRebuildForgetItsBuckets(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createBucketInBothGroups()
		time.Sleep(20 * time.Second)
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "new"))
		for _, name := range nineNodes {
			require.Equal(t, "new", cluster.getContentOrError(name, "bucket", "key"), name)
		}
	})
}

// The PUT starts after the first group's leaders have stopped, but before a1 has the cluster map of the second.
func TestNodeOfASupersededRebuildWritesToTheBucketOfTheWinner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createBucketInBothGroups()
		time.Sleep(time.Second)
		cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key", "new") })
		require.Equal(t, "new", cluster.getContentOrError("c3", "bucket", "key"))
	})
}

// The first attempt of the older PUT waits in the blocked connection to the leader, and the majority acknowledges the second.
func TestDelayedWriteIsRefusedAfterARebuild(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		shard := cluster.getView("a1").Snapshot().FindShard(cluster.putAroundSplitKey()).Id
		cluster.moveLeaderToC3(shard, nineNodes)
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "old"))
		cluster.rebuildInPartition(secondGroup)
		cluster.moveLeaderToC3(shard, secondGroup)
		cluster.waitUntil(func() error { return cluster.putObject("c3", "bucket", "key", "old") })
		cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key", "older") })
		require.NoError(t, cluster.putObject("c3", "bucket", "key", "newer"))
		cluster.network.Heal()
		time.Sleep(5 * time.Second)
		require.Equal(t, "newer", cluster.getContentOrError("c3", "bucket", "key"))
	})
}
