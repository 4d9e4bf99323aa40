package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

func waitForShardCount(cluster *clustertest.Cluster, isExpected func(int) bool) {
	cluster.WaitForStatus(func(status *admin.Status) error {
		if !status.Healthy || !isExpected(len(status.Shards)) {
			return fmt.Errorf("the cluster has %d shards and the problems %q", len(status.Shards), status.Problems)
		}
		return nil
	})
}

// waitForExtentSplits returns the number of shards once the extent table has stopped splitting. It
// doubles while that leaves eight nodes for each of its shards, whatever the load.
func waitForExtentSplits(cluster *clustertest.Cluster) int {
	const extentKeyPrefix, nodesPerExtentShard = "01", 8
	status := cluster.WaitForStatus(func(status *admin.Status) error {
		extentShards := slices.DeleteFunc(slices.Clone(status.Shards), func(shard admin.ShardStatus) bool {
			return !strings.HasPrefix(shard.StartKey, extentKeyPrefix)
		})
		expectedCount := 2
		for 2*expectedCount*nodesPerExtentShard <= len(status.Nodes) {
			expectedCount *= 2
		}
		if !status.Healthy || len(extentShards) != expectedCount {
			return fmt.Errorf("the extent table has %d shards, expected %d; the problems are %q", len(extentShards), expectedCount, status.Problems)
		}
		return nil
	})
	return len(status.Shards)
}

func TestShardsSplitUnderLoadAndMergeWhenIdle(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{ServerArguments: []string{"--shard-split-load", "20", "--shard-merge-delay", "3s"}})
	initialCount := waitForExtentSplits(cluster)
	load := cluster.StartLoad(workload.Config{Mix: "4:4:1"})
	waitForShardCount(cluster, func(count int) bool { return count > initialCount })
	load.WaitForProgress(cluster.GetNodes(devcluster.AllNodes))
	load.Stop()
	waitForShardCount(cluster, func(count int) bool { return count == initialCount })
	load.Verify()
}

func TestRecoverRebuildsShardsThatLostTheirMajority(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{Nodes: 9}) // Only then are the killed nodes voters of every shard.
	load := cluster.StartLoad(clustertest.WriteHeavy)
	load.Stop()
	shardCount := len(cluster.WaitUntilHealthy().Shards)
	cluster.Apply(cluster.Kill, "a", "b1", "c1")
	client, err := cluster.FindLiveAdminClient(t.Context())
	require.NoError(t, err)
	countShards := func(options admin.RecoverOptions, isCounted func(admin.LostShard) bool) int {
		recovery, err := client.Recover(t.Context(), options)
		require.NoError(t, err)
		return len(slices.DeleteFunc(recovery.Shards, func(shard admin.LostShard) bool { return !isCounted(shard) }))
	}
	isRebuilt := func(shard admin.LostShard) bool { return shard.IsRebuilt }
	clustertest.WaitUntil(t, func() error {
		if count := countShards(admin.RecoverOptions{}, func(shard admin.LostShard) bool { return shard.MayLoseWrites }); count != shardCount {
			return fmt.Errorf("%d shards are lost, expected %d", count, shardCount)
		}
		return nil
	})
	require.Zero(t, countShards(admin.RecoverOptions{Confirm: true}, isRebuilt))
	require.Equal(t, shardCount, countShards(admin.RecoverOptions{Confirm: true, AcceptDataLoss: true}, isRebuilt))
	load.Verify()

	t.Log("the excluded nodes return, and rejoin with new journal stores")
	cluster.Apply(cluster.Restart, "a", "b1", "c1")
	cluster.WaitUntilHealthy()
	load.Resume()
	load.WaitForProgress(cluster.GetNodes(devcluster.AllNodes))
	load.Verify()
}
