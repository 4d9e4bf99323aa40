package blockcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

const testCapacity, testBlockSize, hotCount = 16 << 20, 8192, 1000

// countHits reads blockCount blocks, and adds the missing ones.
func countHits(cache *Cache, writeID extent.WriteID, blockCount int64) (hitCount int) {
	block := make([]byte, testBlockSize)
	for index := range blockCount {
		if _, found := cache.Get(writeID, index); found {
			hitCount++
		} else {
			cache.Put(writeID, index, block)
		}
	}
	return hitCount
}

func TestCacheKeepsHotBlocksThroughAScan(t *testing.T) {
	const scanCount = 10_000
	for range 25 {
		cache, hot, scanned := New(testCapacity), extent.NewWriteID(), extent.NewWriteID()
		countHits(cache, extent.NewWriteID(), scanCount)
		for range 8 {
			countHits(cache, hot, hotCount)
		}
		countHits(cache, scanned, scanCount)
		// The scan is five times the capacity, so an LRU cache would have no hit.
		require.Greater(t, countHits(cache, hot, hotCount), hotCount*9/10)
		require.LessOrEqual(t, countHits(cache, scanned, scanCount)*testBlockSize, testCapacity)
	}
}

func TestFormerlyHotBlocksYieldToNewOnes(t *testing.T) {
	cache := New(testCapacity)
	for range 4 {
		former := extent.NewWriteID()
		for range 8 {
			countHits(cache, former, hotCount)
		}
	}
	current := extent.NewWriteID()
	for range 3 {
		countHits(cache, current, hotCount)
	}
	require.Greater(t, countHits(cache, current, hotCount), hotCount*6/10)
}
