package extent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheKeepsHotBlocksThroughAScan(t *testing.T) {
	const capacity, hotCount, scanCount = 16 << 20, 1000, 10_000
	var cache *Cache
	block := make([]byte, 8192)
	countHits := func(writeID WriteID, blockCount int64) (hitCount int) {
		for index := range blockCount {
			if _, found := cache.Get(writeID, index); found {
				hitCount++
			} else {
				cache.Put(writeID, index, block)
			}
		}
		return hitCount
	}
	var hitCounts []int
	for range 5 {
		cache = NewCache(capacity)
		hot, scanned := NewWriteID(), NewWriteID()
		countHits(NewWriteID(), scanCount)
		for range 8 {
			countHits(hot, hotCount)
		}
		countHits(scanned, scanCount)
		hitCounts = append(hitCounts, countHits(hot, hotCount))
		require.LessOrEqual(t, countHits(scanned, scanCount)*len(block), capacity)
	}
	// The scan is five times the capacity, so an LRU cache would have no hit. Frequencies are estimates from
	// a randomly seeded sketch, which keeps under 90% in about one trial of 60, so the median counts.
	slices.Sort(hitCounts)
	require.Greater(t, hitCounts[2], hotCount*9/10)
}

func TestReadCachedDoesNotAllocate(t *testing.T) {
	cache, writeID := NewCache(1<<20), NewWriteID()
	reader := &Reader{config: ReaderConfig{Cache: cache}}
	cache.Put(writeID, 1, []byte("0123456789"))
	var actual []byte
	require.Zero(t, testing.AllocsPerRun(100, func() { actual, _ = reader.ReadCached(writeID, BlockSize+2, 3) }))
	require.Equal(t, "234", string(actual))
	_, found := reader.ReadCached(writeID, BlockSize+8, 3)
	require.False(t, found)
}
