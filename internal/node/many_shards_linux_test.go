package node

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

var (
	manyShardsNodeCountFlag = flag.Int("many-shards-nodes", 9, "nodes of TestManyShardsOutlastTheLossAndReturnOfAZone")
	manyShardsCountFlag     = flag.Int("many-shards", 24, "shards of the bucket of TestManyShardsOutlastTheLossAndReturnOfAZone")
)

func formatShardKey(index int) string { return fmt.Sprintf("%06d", index) }

// halveShards splits each shard of the bucket that has several keys of formatShardKey, and returns false if none has.
func (c *testCluster) halveShards(bucketID uint64, shardCount int) (hasWideShard bool) {
	start, end := keys.EncodeObject(bucketID, formatShardKey(0)), keys.EncodeObject(bucketID, formatShardKey(shardCount-1))
	parseIndex := func(key []byte) int {
		index, err := strconv.Atoi(string(key[keys.BucketPrefixSize:]))
		require.NoError(c.t, err)
		return index
	}
	var splits sync.WaitGroup
	for _, running := range c.nodes {
		for _, replica := range running.GetStore().ListLedReplicas() {
			shard, first, limit := replica.Shard(), 0, shardCount
			if slices.Compare(shard.StartKey, end) > 0 || len(shard.EndKey) > 0 && slices.Compare(shard.EndKey, start) <= 0 {
				continue
			}
			if !shard.Contains(start) {
				first = parseIndex(shard.StartKey)
			}
			if !shard.Contains(end) {
				limit = parseIndex(shard.EndKey)
			}
			if middle := (first + limit) / 2; middle > first {
				hasWideShard = true
				splits.Go(func() { // The next call repeats a split that a move has prevented.
					_ = replica.Split(c.t.Context(), keys.EncodeObject(bucketID, formatShardKey(middle)), topology.ShardID(1<<20+middle))
				})
			}
		}
	}
	splits.Wait()
	return hasWideShard
}

func (c *testCluster) waitForLevelVoters() {
	c.waitUntil(func() error {
		totalCount, maxCount := 0, 0
		for _, running := range c.nodes {
			count := len(running.GetStore().Replicas())
			totalCount, maxCount = totalCount+count, max(maxCount, count)
		}
		if meanCount := totalCount / len(c.nodes); maxCount > meanCount*9/8+4 {
			return fmt.Errorf("a node has %d replicas, and the mean is %d", maxCount, meanCount)
		}
		return nil
	})
}

// runShardClients writes and reads keys of random shards through gateways, until the returned function is called.
func (c *testCluster) runShardClients(gateways []string, shardCount int) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	maxLatencies, requestCounts := make([]time.Duration, max(4, len(gateways)/4)), make([]int, max(4, len(gateways)/4))
	services := make([]*object.Service, len(gateways))
	for index, name := range gateways {
		services[index] = c.getObjects(name)
	}
	for client := range maxLatencies {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				key, expected := fmt.Sprint(formatShardKey(rand.IntN(shardCount)), "/", client), []byte(fmt.Sprint(time.Now()))
				start := time.Now()
				_, putErr := services[rand.IntN(len(services))].PutObject(c.t.Context(), object.PutInput{Bucket: "bucket", Key: key, Payload: object.Payload{Data: expected, Size: int64(len(expected))}})
				written := time.Now()
				output, getErr := services[rand.IntN(len(services))].GetObject(c.t.Context(), object.GetInput{Bucket: "bucket", Key: key})
				if assert.NoError(c.t, errors.Join(putErr, getErr), key) {
					assert.Equal(c.t, expected, output.Data, key)
				}
				maxLatencies[client], requestCounts[client] = max(maxLatencies[client], written.Sub(start), time.Since(written)), requestCounts[client]+2
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
		requestCount := 0
		for _, count := range requestCounts {
			requestCount += count
		}
		c.t.Logf("%d requests; the slowest took %v", requestCount, slices.Max(maxLatencies))
	}
}

func TestManyShardsOutlastTheLossAndReturnOfAZone(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		nodeCount, shardCount, registries := *manyShardsNodeCountFlag, *manyShardsCountFlag, map[string]*prometheus.Registry{}
		var lostNodes, otherNodes []string
		for index := range nodeCount {
			name := fmt.Sprintf("%c%d", 'a'+index%3, 1+index/3)
			config := cluster.newConfig(name)
			registries[name] = prometheus.NewRegistry()
			config.Registerer = registries[name]
			config.Tune = func(componentConfig any) {
				switch config := componentConfig.(type) {
				case *store.Config:
					config.RecentBytes = 64 << 10
				case *journal.Config:
					config.MemtableBytes, config.SegmentBytes = 1<<20, 1<<20
				}
			}
			if cluster.startNode(config); name[0] == 'b' {
				lostNodes = append(lostNodes, name)
			} else {
				otherNodes = append(otherNodes, name)
			}
		}
		for _, running := range cluster.nodes {
			cluster.waitUntil(running.CheckReady)
		}
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		// Beyond a few shards for each node, moving the voters would take most of the test's time.
		for cluster.halveShards(bucket.Id, shardCount) {
			t.Log("shards in the directory:", len(cluster.getView("a1").Snapshot().Shards))
			if time.Sleep(time.Second); len(cluster.getView("a1").Snapshot().Shards) < 256 {
				cluster.waitForLevelVoters()
			}
		}
		require.Greater(t, len(cluster.waitUntilHealthy().Shards), shardCount)

		const idleSeconds = 5
		before := readIdleCost(t, registries)
		time.Sleep(idleSeconds * time.Second)
		after, nodeSeconds := readIdleCost(t, registries), float64(nodeCount*idleSeconds)
		t.Logf("each idle node: %.2f ms CPU/s, %.0f messages/s, %.0f bytes/s", 1000*(after.cpu-before.cpu).Seconds()/nodeSeconds,
			(after.messages["all"]-before.messages["all"])/nodeSeconds, (after.bytes["all"]-before.bytes["all"])/nodeSeconds)

		gateways := otherNodes[:min(len(otherNodes), 40)] // Each connects to most nodes, and all connections share this process's memory.
		for _, name := range gateways {
			require.NoError(t, cluster.putObject(name, "bucket", "first", name))
		}
		defer cluster.runShardClients(gateways, shardCount)()
		cluster.network.Partition(lostNodes, otherNodes)
		var closings sync.WaitGroup
		for _, name := range lostNodes {
			closings.Go(cluster.nodes[name].Close) // A node that is cut off would dial all others.
		}
		closings.Wait()
		configs := cluster.stopNodes(lostNodes)
		time.Sleep(10 * time.Second)
		leaderCount := 0
		for _, running := range cluster.nodes {
			leaderCount += len(running.GetStore().ListLedReplicas())
		}
		require.GreaterOrEqual(t, leaderCount, len(cluster.getView("a1").Snapshot().Shards)*99/100, "only leaders that are being moved may be missing")
		t.Log("shards with a leader 10 s after the loss:", leaderCount)
		cluster.network.Heal()
		start := time.Now()
		for _, config := range configs {
			config.Registerer = nil
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		t.Log("time from the zone's return until the cluster is healthy:", time.Since(start))
	})
}

// Each merge is an entry on nine voters and a change of every node's map.
func TestIdleShardsMergeGradually(t *testing.T) {
	const shardCount, maxMergesPerSecond = 48, 4
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.ShardResizing.MergeDelay = 20 * time.Second
			cluster.startNode(config)
		}
		for _, running := range cluster.nodes {
			cluster.waitUntil(running.CheckReady)
		}
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		for cluster.halveShards(bucket.Id, shardCount) {
			time.Sleep(time.Second)
		}
		countShards := func() int { return len(cluster.getView("a1").Snapshot().Shards) }
		highestRate := 0
		for range 30 {
			earlierCount := countShards()
			time.Sleep(time.Second)
			highestRate = max(highestRate, earlierCount-countShards())
		}
		require.Positive(t, highestRate)
		require.LessOrEqual(t, highestRate, maxMergesPerSecond)
		cluster.waitUntil(func() error {
			if count := countShards(); count > len(keys.GetInitialSplits())+1 {
				return fmt.Errorf("%d shards remain", count)
			}
			return nil
		})
	})
}
