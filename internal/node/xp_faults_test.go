package node

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestXPFaults(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		cluster.network.SetDefaultConditions(rpc.Conditions{Delay: *plannedDelayFlag, Jitter: *plannedDelayFlag})
		var lost, others []string
		for index := range *plannedNodeCountFlag {
			name := fmt.Sprintf("%c%d", 'a'+index%3, 1+index/3)
			config := cluster.newConfig(name)
			if os.Getenv("XPLOG") != "" {
				config.Logger = slog.New(slog.NewTextHandler(os.Stdout, nil)).With("node", name)
			}
			config.Tune = func(componentConfig any) {
				switch config := componentConfig.(type) {
				case *store.Config:
					config.RecentBytes = 64 << 10
				case *journal.Config:
					config.MemtableBytes, config.SegmentBytes = 1<<20, 1<<20
				}
			}
			if cluster.startNode(config); name[0] == 'b' {
				lost = append(lost, name)
			} else {
				others = append(others, name)
			}
		}
		cluster.waitUntilHealthy()
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		const shardCount = 12
		for cluster.halveShards(bucket.Id, shardCount) {
			time.Sleep(time.Second)
		}
		time.Sleep(20 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		var mutex sync.Mutex
		var puts, gets []time.Duration
		for _, name := range others {
			objects := cluster.getObjects(name)
			clients.Go(func() {
				for clock.Sleep(ctx, rand.N(60*time.Millisecond)) {
					clients.Go(func() {
						key, start := fmt.Sprint(formatShardKey(rand.IntN(shardCount)), "/", rand.Int()), time.Now()
						_, err := objects.PutObject(t.Context(), object.PutInput{Bucket: "bucket", Key: key, Payload: object.Payload{Data: []byte("x"), Size: 1}})
						require.NoError(t, err)
						put := time.Since(start)
						time.Sleep(200 * time.Millisecond)
						start = time.Now()
						_, err = objects.GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: key})
						require.NoError(t, err)
						mutex.Lock()
						defer mutex.Unlock()
						if put > 150*time.Millisecond && os.Getenv("XPLOG") != "" {
							fmt.Println("SLOW", start.Add(-200*time.Millisecond-put).Format("05.000"), name, key, put)
						}
						puts, gets = append(puts, put), append(gets, time.Since(start))
					})
				}
			})
		}
		report := func(label string) {
			time.Sleep(3 * time.Second)
			mutex.Lock()
			defer mutex.Unlock()
			slices.Sort(puts)
			slices.Sort(gets)
			fmt.Printf("%-10s PUT p50 %3d max %4d; GET p50 %3d max %4d\n", label, puts[len(puts)/2].Milliseconds(), puts[len(puts)-1].Milliseconds(), gets[len(gets)/2].Milliseconds(), gets[len(gets)-1].Milliseconds())
			puts, gets = nil, nil
		}
		report("warm")
		report("none")
		for _, name := range lost {
			count := len(cluster.nodes[name].GetStore().ListLedReplicas())
			if count == 0 {
				continue
			}
			cluster.nodes[name].Stop(t.Context())
			report(fmt.Sprint("stop ", count))
			cluster.startNode(cluster.configs[name])
			time.Sleep(6 * time.Second)
			puts, gets = nil, nil
		}
		fmt.Println("KILL", time.Now().Format("05.000"))
		var kills sync.WaitGroup
		for _, name := range lost {
			kills.Go(cluster.nodes[name].transport.Close)
		}
		report("kill")
		cancel()
		clients.Wait()
		kills.Wait()
	})
}
