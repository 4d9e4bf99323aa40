package fifocache

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type sizedValue struct{ key, size, version int }

func getSize(value sizedValue) int { return value.size }

// readKeys reads count keys from first, adds each missing one with size 1, and returns the number of hits.
func readKeys(cache *Cache[int, sizedValue], first, count int) (hitCount int) {
	for key := first; key < first+count; key++ {
		if _, isFound := cache.Get(key); isFound {
			hitCount++
		} else {
			cache.Set(key, sizedValue{key: key, size: 1})
		}
	}
	return hitCount
}

func TestCacheHoldsExactlyTheValuesThatWereNotReportedAsRemoved(t *testing.T) {
	const capacity, keyCount = 1000, 300
	expected, removed := map[int]sizedValue{}, []sizedValue(nil)
	cache := New[int](Options[sizedValue]{CapacityBytes: capacity, GetSize: getSize, OnRemoval: func(value sizedValue) { removed = append(removed, value) }})
	random, peakBytes := rand.New(rand.NewPCG(1, 2)), 0
	for version := range 20_000 {
		key := random.IntN(1 + random.IntN(keyCount))
		resident := map[sizedValue]bool{expected[key]: true}
		switch random.IntN(8) {
		case 0:
			cache.Remove(key)
			_, isFound := cache.Get(key)
			require.False(t, isFound)
		case 1, 2, 3:
			value := sizedValue{key, 1 + random.IntN(20), version}
			if random.IntN(100) == 0 {
				value.size = 1 + random.IntN(2*capacity)
			}
			cache.Set(key, value)
			if previous, isFound := expected[key]; isFound {
				require.Contains(t, removed, previous)
			}
			expected[key] = value
		default:
			actual, _ := cache.Get(key)
			require.Equal(t, expected[key], actual)
		}
		for _, value := range removed {
			require.True(t, resident[value] || expected[value.key] == value, "%v was not in the cache", value)
			if delete(resident, value); expected[value.key] == value {
				delete(expected, value.key)
			}
		}
		removed = removed[:0]
		totalBytes := 0
		for _, value := range expected {
			totalBytes += value.size
		}
		peakBytes = max(peakBytes, totalBytes)
	}
	require.Equal(t, capacity, peakBytes)
	require.LessOrEqual(t, len(cache.partitions[0].entries), keyCount+int(queueCount), "unused entries are reused")
}

func TestOversizedValueEvictsNothing(t *testing.T) {
	cache := New[int](Options[sizedValue]{CapacityBytes: 100, GetSize: getSize})
	readKeys(cache, 0, 100)
	cache.Set(100, sizedValue{size: 101})
	_, isFound := cache.Get(100)
	require.False(t, isFound)
	require.Equal(t, 100, readKeys(cache, 0, 100))
}

func TestScanThatReadsEachNewEntryAtOnceEvictsNoEntryInUse(t *testing.T) {
	const capacity, hotCount = 2000, 1000
	cache := New[int](Options[sizedValue]{CapacityBytes: capacity, GetSize: getSize})
	for range 3 {
		readKeys(cache, 0, hotCount)
	}
	for key := hotCount; key < 10*capacity; key++ {
		readKeys(cache, key, 1)
		readKeys(cache, key, 1)
	}
	require.Greater(t, readKeys(cache, 0, hotCount), hotCount*98/100)
}

func TestConcurrentUseKeepsEachValueUnderItsKey(t *testing.T) {
	const capacity = 4 * minPartitionBytes
	var residentBytes atomic.Int64
	cache := New[int](Options[sizedValue]{CapacityBytes: capacity, GetSize: getSize, OnRemoval: func(value sizedValue) { residentBytes.Add(-int64(value.size)) }})
	require.Len(t, cache.partitions, 4)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 10_000 {
				key := rand.IntN(2000)
				if value, isFound := cache.Get(key); !isFound {
					residentBytes.Add(64 << 10)
					cache.Set(key, sizedValue{key: key, size: 64 << 10})
				} else if assert.Equal(t, key, value.key); key%8 == 0 {
					cache.Remove(key)
				}
			}
		})
	}
	group.Wait()
	require.LessOrEqual(t, residentBytes.Load(), int64(capacity))
	require.Greater(t, residentBytes.Load(), int64(capacity/2))
}
