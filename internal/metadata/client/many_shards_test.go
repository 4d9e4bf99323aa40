package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func formatKeys(format string, count int) (formatted []string) {
	for index := range count {
		formatted = append(formatted, fmt.Sprintf(format, index))
	}
	return formatted
}

// addDelayedGateway returns a gateway that knows the leaders of the bucket, and whose requests take delay.
func (f *fixture) addDelayedGateway(delay time.Duration) *metadatatest.Gateway {
	gateway := f.AddGateway()
	_, err := gateway.ListUploads(f.ctx, bucketName, metadata.ListQuery{Limit: 1000})
	require.NoError(f.t, err)
	for _, node := range f.Nodes {
		f.Network.SetConditions(gateway.Name, node.Name, rpc.Conditions{Delay: delay})
	}
	return gateway
}

func (f *fixture) newRequestContext() context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
	f.t.Cleanup(cancel)
	return ctx
}

func TestSparseListingOfManyShardsMeetsTheDeadline(t *testing.T) {
	var splitKeys []string
	for _, directory := range formatKeys("%02d/", 48) {
		splitKeys = append(splitKeys, directory+"b", directory+"d")
	}
	runInCluster(t, splitKeys, func(f *fixture) {
		sizes := map[string]uint64{}
		for _, key := range append(formatKeys("%02d/a", 48), formatKeys("%02d/e", 48)...) {
			sizes[key] = 0
			f.putObject(key, makeObject(key))
		}
		f.createUpload("last", "1")
		gateway := f.addDelayedGateway(100 * time.Millisecond)
		for _, query := range []metadata.ListQuery{{Limit: 1000, Delimiter: "/"}, {Limit: 1000}} {
			page, err := gateway.ListObjects(f.newRequestContext(), bucketName, query)
			require.NoError(f.t, err)
			require.Equal(f.t, &metadata.ListPage{Entries: listModel(sizes, query)}, page)
			page, err = gateway.ListUploads(f.newRequestContext(), bucketName, query)
			require.NoError(f.t, err)
			require.Len(f.t, page.Entries, 1)
		}
	})
}

// moveLeaderToFirstNode keeps a gateway's presumed leader right, because a redirect would correct its routes.
func (f *fixture) moveLeaderToFirstNode(key string) {
	f.WaitUntil("the first node leads", func() bool {
		leader, replica := f.findLeader(key)
		if leader != f.Nodes[0] {
			_ = replica.TransferLeadership(f.ctx, f.Nodes[0].StoreID) // WaitUntil retries.
		}
		return leader == f.Nodes[0]
	})
}

func (f *fixture) splitShard(key string, newShardID int) {
	f.retryWhileBusy(key, func(replica *journal.Replica) error {
		return replica.Split(f.ctx, keys.EncodeObject(bucketID, key), topology.ShardID(newShardID))
	})
	f.moveLeaderToFirstNode(key)
}

func (f *fixture) mergeShard(key string) {
	f.retryWhileBusy(key, func(replica *journal.Replica) error { return replica.Merge(f.ctx, journal.MaxMergeBytes) })
}

// splitAndPublish splits the last shard at sortedKeys. f.other gets that directory and learns the leaders, so no
// redirect tells it of later splits and merges.
func (f *fixture) splitAndPublish(sortedKeys []string) {
	f.moveLeaderToFirstNode("")
	for index, key := range sortedKeys {
		f.splitShard(key, 100+index)
	}
	f.Map = f.Map.CloneVT()
	f.Map.Shards = f.Map.Shards[:len(f.Map.Shards)-1]
	for _, key := range append([]string{""}, sortedKeys...) {
		_, replica := f.findLeader(key)
		f.Map.Shards = append(f.Map.Shards, replica.Shard())
	}
	f.other = f.addDelayedGateway(0).Client
}

func TestPrefetchAtAMovedBoundaryRepeatsNoKey(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		boundaries, sizes := formatKeys("%02d", 30), map[string]uint64{}
		f.splitAndPublish(boundaries)
		for index := 4; index < len(boundaries); index += 2 {
			key := boundaries[index]
			f.splitShard(key+"m", 200+index)
			f.mergeShard(key)
			sizes[key+"a"], sizes[key+"z"] = 0, 0
		}
		for key := range sizes {
			f.putObject(key, makeObject(key))
		}
		query := metadata.ListQuery{Limit: 1000}
		require.Equal(f.t, listModel(sizes, query), f.listAllPages(query))
	})
}

func TestPrefetchedListingEqualsASortedMapWithOutdatedRoutes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var boundaries []string
	for len(boundaries) < 54 {
		if key := drawKey(random, 1, 3); !slices.Contains(boundaries, key) {
			boundaries = append(boundaries, key)
		}
	}
	runInCluster(t, nil, func(f *fixture) {
		const knownCount = 48
		f.splitAndPublish(slices.Sorted(slices.Values(boundaries[:knownCount])))
		sizes := map[string]uint64{}
		for index, splitKey := range boundaries[knownCount:] {
			f.splitShard(splitKey, 200+index)
			f.mergeShard(boundaries[index])
			f.changeRandomKeys(random, sizes)
			// One shard has more entries than a prefetch requests.
			for _, key := range formatKeys("bbb%d", 40) {
				sizes[key] = 0
				f.putObject(key, makeObject(key))
			}
			for range 20 {
				query := metadata.ListQuery{Delimiter: drawKey(random, 0, 1), StartAfter: drawKey(random, 0, random.IntN(3)), Limit: 1 + random.IntN(200)}
				require.Equal(f.t, listModel(sizes, query), f.listAllPages(query), "%#v", query)
			}
		}
		synctest.Wait()
		require.True(f.t, f.other.ReservePrefetchedEntries(0), "a prefetch kept its charge")
	})
}

func TestListingPrefetchesOnlyWithinItsBudget(t *testing.T) {
	const shardCount, delay = 32, 100 * time.Millisecond
	runInCluster(t, formatKeys("%02d", shardCount-1), func(f *fixture) {
		f.createUpload("last", "1")
		for prefetchCount := range int64(2) {
			gateway := f.addDelayedGateway(delay)
			synctest.Wait()
			require.True(f.t, gateway.ReservePrefetchedEntries(prefetchCount))
			start := time.Now()
			page, err := gateway.ListUploads(f.ctx, bucketName, metadata.ListQuery{Limit: 1000})
			require.NoError(f.t, err)
			require.Len(f.t, page.Entries, 1)
			require.GreaterOrEqual(f.t, time.Since(start), shardCount*delay/time.Duration(1+prefetchCount))
		}
	})
}

func TestDeletionOfABucketWithManyShardsMeetsTheDeadline(t *testing.T) {
	runInCluster(t, formatKeys("%03d", 191), func(f *fixture) {
		require.NoError(f.t, f.addDelayedGateway(100*time.Millisecond).DeleteBucket(f.newRequestContext(), bucketName))
	})
}
