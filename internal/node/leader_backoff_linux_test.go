package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
)

func TestBalancingReturnsNoShardToANodeThatWasJustSlow(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const slowNode, shardCount = "b2", 14
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		for cluster.halveShards(bucket.Id, shardCount) {
			time.Sleep(time.Second)
		}
		time.Sleep(15 * time.Second)
		store := cluster.nodes[slowNode].GetStore()
		require.NotEmpty(t, store.ListLedReplicas())

		stopClients := cluster.runShardClients([]string{"a1"}, shardCount)
		setDelay := func(delay time.Duration) {
			for _, name := range nineNodes {
				cluster.network.SetConditions(slowNode, name, rpc.Conditions{Delay: delay})
			}
		}
		setDelay(50 * time.Millisecond)
		time.Sleep(10 * time.Second)
		stopClients()
		remainingCount := len(store.ListLedReplicas())
		require.NotZero(t, store.GetLastHandoverTime())
		setDelay(0)
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, len(store.ListLedReplicas()), remainingCount)
	})
}
