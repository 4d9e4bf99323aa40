package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/rpc"
)

func drawKey(random *rand.Rand, minLength, maxLength int) string {
	alphabet := []string{"\x00", "\x01", "+", "/", "/", "a", "b", "\xff"}
	var key strings.Builder
	for range minLength + random.IntN(maxLength-minLength+1) {
		key.WriteString(alphabet[random.IntN(len(alphabet))])
	}
	return key.String()
}

// listModel returns all entries for query, whatever its limit, from the sizes of the live keys.
func listModel(sizes map[string]uint64, query metadata.ListQuery) (entries []metadata.ListEntry) {
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		rest, hasPrefix := strings.CutPrefix(key, query.Prefix)
		entry := metadata.ListEntry{Key: key, Size: sizes[key], MD5: [16]byte(computeMD5(key)), ModifiedTime: 1}
		if before, _, found := strings.Cut(rest, query.Delimiter); found && query.Delimiter != "" {
			entry = metadata.ListEntry{Key: query.Prefix + before + query.Delimiter, IsPrefix: true}
		}
		if hasPrefix && entry.Key > query.StartAfter {
			entries = append(entries, entry)
		}
	}
	return slices.Compact(entries)
}

// listAllPages also checks that only the last page is short or not truncated.
func (f *fixture) listAllPages(query metadata.ListQuery) (entries []metadata.ListEntry) {
	for {
		page, err := f.other.ListObjects(f.ctx, bucketName, query)
		require.NoError(f.t, err)
		require.False(f.t, len(entries) > 0 && len(page.Entries) == 0, "the previous page was truncated at the end")
		if entries = append(entries, page.Entries...); !page.IsTruncated {
			return entries
		}
		require.Len(f.t, page.Entries, query.Limit)
		query.StartAfter = page.Entries[query.Limit-1].Key
	}
}

func TestListingEqualsASortedMap(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			splitKeys := []string{"/a", "a/", "a/a", "a/b"}
			for range 4 {
				splitKeys = append(splitKeys, drawKey(random, 1, 3))
			}
			slices.Sort(splitKeys)
			runInCluster(t, slices.Compact(splitKeys), func(f *fixture) {
				sizes := make(map[string]uint64)
				for range 12 {
					f.changeRandomKeys(random, sizes)
					for range 25 {
						query := metadata.ListQuery{
							Prefix: drawKey(random, 0, 2), Delimiter: drawKey(random, 0, 1+random.IntN(2)),
							StartAfter: drawKey(random, 0, 3*random.IntN(2)), Limit: 1 + random.IntN(1+random.IntN(40)),
						}
						require.Equal(t, listModel(sizes, query), f.listAllPages(query), "%#v", query)
					}
				}
			})
		})
	}
}

// changeRandomKeys writes some keys, starts an upload, and deletes a run of adjacent keys.
func (f *fixture) changeRandomKeys(random *rand.Rand, sizes map[string]uint64) {
	for range 30 {
		key := drawKey(random, 1, 4)
		object := makeObject(key, makePart(0, 1, random.IntN(2)*random.IntN(80)))
		sizes[key] = object.Size
		f.putObject(key, object)
	}
	f.createUpload(drawKey(random, 1, 4), fmt.Sprint(random.Uint64()), makePart(1, 1, 1))
	run := slices.Sorted(maps.Keys(sizes))[random.IntN(len(sizes)):]
	var deletions []metadataclient.Deletion
	for _, key := range run[:min(len(run), 15)] {
		deletions = append(deletions, metadataclient.Deletion{Key: key})
		delete(sizes, key)
	}
	results, err := f.client.DeleteObjects(f.ctx, bucketName, deletions)
	require.NoError(f.t, err)
	require.Equal(f.t, make([]metadataclient.DeletionResult, len(deletions)), results)
}

func TestListingCrossesALongRunOfDeletedKeys(t *testing.T) {
	runInCluster(t, []string{"k3", "k6"}, func(f *fixture) {
		sizes := map[string]uint64{"a": 0, "z": 0}
		for key := range sizes {
			f.putObject(key, makeObject(key))
		}
		deletions := make([]metadataclient.Deletion, 5000)
		for index := range deletions {
			deletions[index].Key = fmt.Sprint("k", index)
		}
		_, err := f.client.DeleteObjects(f.ctx, bucketName, deletions)
		require.NoError(t, err)
		query := metadata.ListQuery{Limit: 1}
		require.Equal(t, listModel(sizes, query), f.listAllPages(query))
	})
}

func TestListingOfUploadsContinuesInsideAKey(t *testing.T) {
	runInCluster(t, []string{"b/2"}, func(f *fixture) {
		for _, upload := range [][2]string{{"a", "2"}, {"a", "1"}, {"a\x00", "1"}, {"b/1", "1"}, {"b/2", "1"}, {"c", "1"}} {
			f.createUpload(upload[0], upload[1])
		}
		f.putObject("object", makeObject("content"))
		var actual []string
		for query := (metadata.ListQuery{Delimiter: "/", Limit: 1}); ; {
			page, err := f.other.ListUploads(f.ctx, bucketName, query)
			require.NoError(t, err)
			query.StartAfter, query.StartAfterUploadID = page.Entries[0].Key, page.Entries[0].Upload.GetId()
			if actual = append(actual, query.StartAfter+":"+string(query.StartAfterUploadID)); !page.IsTruncated {
				break
			}
		}
		require.Equal(t, []string{"a:1", "a:2", "a\x00:1", "b/:", "c:1"}, actual)
	})
}

func TestListingsInFlightAreBoundedForEachShard(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		var writers sync.WaitGroup
		errs := make([]error, 1000)
		for index := range errs {
			writers.Go(func() { errs[index] = f.client.PutObject(f.ctx, f.bucket, fmt.Sprint("a", index), makeObject(""), nil) })
		}
		writers.Wait()
		require.NoError(f.t, errors.Join(errs...))
		gateway := f.AddGateway()
		list := func(prefix string) error {
			_, err := gateway.ListObjects(f.ctx, bucketName, metadata.ListQuery{Prefix: prefix, Limit: 1000})
			return err
		}
		require.NoError(f.t, errors.Join(list("a"), list("z")))
		for _, node := range f.Nodes {
			f.Network.SetConditions(node.Name, gateway.Name, rpc.Conditions{Delay: time.Second})
		}
		start := time.Now()
		var listings sync.WaitGroup
		var servedCount, refusedCount atomic.Int64
		for range 200 {
			listings.Go(func() {
				if err := list("a"); err == nil {
					servedCount.Add(1)
				} else if errors.Is(err, metadata.ErrOverloaded) && time.Since(start) < 4*time.Second {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		require.NoError(f.t, list("z"), "another shard")
		listings.Wait()
		require.GreaterOrEqual(f.t, servedCount.Load(), int64(16))
		require.LessOrEqual(f.t, servedCount.Load(), int64(3*16), "three round trips start before the queue's timeout")
		require.EqualValues(f.t, 200, servedCount.Load()+refusedCount.Load())
	})
}

func TestBurstOfShortListingsIsServed(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("content"))
		f.Network.SetDefaultConditions(rpc.Conditions{Delay: 20 * time.Millisecond})
		var listings sync.WaitGroup
		var servedCount atomic.Int64
		for range 2000 {
			listings.Go(func() {
				if page, err := f.client.ListObjects(f.ctx, bucketName, metadata.ListQuery{Limit: 1000}); err == nil && len(page.Entries) == 1 {
					servedCount.Add(1)
				}
			})
		}
		listings.Wait()
		require.EqualValues(t, 2000, servedCount.Load())
	})
}
