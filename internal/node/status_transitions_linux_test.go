package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// transferRandomLeader moves the leadership of one shard other than the root, and reports whether it has succeeded.
func (c *testCluster) transferRandomLeader(ctx context.Context) bool {
	replicas := c.nodes[nineNodes[rand.IntN(len(nineNodes))]].GetStore().ListLedReplicas()
	if len(replicas) == 0 {
		return false
	}
	replica := replicas[rand.IntN(len(replicas))]
	return replica.ShardID() != topology.RootShardID && replica.TransferLeadership(ctx, 0) == nil
}

func TestHandoversAndSplitsAreNoOutageInTheStatusOrTheMetrics(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const shardCount = 8
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "content"))
		var expectedBytes uint64
		for expectedBytes == 0 {
			expectedBytes = cluster.waitUntilHealthy().Redundancy.LogicalBytes
		}

		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		var changes sync.WaitGroup
		defer changes.Wait()
		transferCount := 0
		changes.Go(func() {
			for clock.Sleep(ctx, 310*time.Millisecond) {
				if cluster.transferRandomLeader(ctx) {
					transferCount++
				}
			}
		})
		changes.Go(func() {
			for hasWideShard := true; hasWideShard && clock.Sleep(ctx, 3*time.Second); {
				hasWideShard = cluster.halveShards(bucket.Id, shardCount)
			}
		})
		agent := cluster.nodes["c3"].services.Load().agent
		for clock.Sleep(ctx, 130*time.Millisecond) {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			require.NoError(t, err)
			require.Empty(t, status.Problems)
			require.Equal(t, expectedBytes, status.Redundancy.LogicalBytes)
			require.Zero(t, agent.CountLeaderlessShards())
		}
		changes.Wait()
		require.Greater(t, transferCount, 5)

		cluster.stopNodes(nineNodes[:5])
		time.Sleep(10 * time.Second)
		require.NotZero(t, agent.CountLeaderlessShards(), "the root shard has no majority")
	})
}
