package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestXPSpread(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		cluster.network.SetDefaultConditions(rpc.Conditions{Delay: *plannedDelayFlag, Jitter: *plannedDelayFlag})
		var names []string
		for index := range *plannedNodeCountFlag {
			name := fmt.Sprintf("%c%d", 'a'+index%3, 1+index/3)
			config := cluster.newConfig(name)
			config.ShardResizing.SplitLoad = 900
			config.Tune = func(componentConfig any) {
				switch config := componentConfig.(type) {
				case *store.Config:
					config.RecentBytes = 64 << 10
				case *journal.Config:
					config.MemtableBytes, config.SegmentBytes = 1<<20, 1<<20
				}
			}
			cluster.startNode(config)
			names = append(names, name)
		}
		for _, running := range cluster.nodes {
			cluster.waitUntil(running.CheckReady)
		}
		time.Sleep(2 * time.Second)
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for _, name := range names[len(names)-3:] {
			objects := cluster.getObjects(name)
			clients.Go(func() {
				for clock.Sleep(ctx, 20*time.Millisecond) {
					for range 36 {
						clients.Go(func() {
							_, _ = objects.GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: fmt.Sprint(rand.Int())})
						})
					}
				}
			})
		}
		start, end := keys.EncodeObject(bucket.Id, "2"), keys.EncodeObject(bucket.Id, "9")
		for second := 1; second <= 18; second++ {
			time.Sleep(time.Second)
			voters, count, rootTerm := map[topology.StoreID]bool{}, 0, uint64(0)
			for _, running := range cluster.nodes {
				for _, replica := range running.GetStore().ListLedReplicas() {
					shard := replica.Shard()
					if shard.Id == topology.RootShardID {
						rootTerm = replica.Status().Term
					}
					if string(shard.StartKey) <= string(end) && (len(shard.EndKey) == 0 || string(shard.EndKey) > string(start)) {
						count++
						for _, voter := range shard.Voters {
							voters[voter] = true
						}
					}
				}
			}
			fmt.Printf("%d/%d/t%d ", count, len(voters), rootTerm)
		}
		fmt.Println()
		cancel()
		clients.Wait()
	})
}
