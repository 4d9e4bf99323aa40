package extent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheKeepsHotBlocksThroughAScan(t *testing.T) {
	const capacity, hotCount, scanCount = 16 << 20, 1000, 10_000
	cache, hot, scanned, block := NewCache(capacity), NewWriteID(), NewWriteID(), make([]byte, 8192)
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
	countHits(NewWriteID(), scanCount)
	for range 8 {
		countHits(hot, hotCount)
	}
	countHits(scanned, scanCount)
	// The scan is five times the capacity, so an LRU cache would have no hit. Frequencies are estimates.
	require.Greater(t, countHits(hot, hotCount), hotCount*9/10)
	require.LessOrEqual(t, countHits(scanned, scanCount)*len(block), capacity)
}

func TestReadCachedDoesNotAllocate(t *testing.T) {
	cache, writeID := NewCache(1<<20), NewWriteID()
	reader := NewReader(ReaderConfig{Cache: cache})
	cache.Put(writeID, 1, []byte("0123456789"))
	var actual []byte
	require.Zero(t, testing.AllocsPerRun(100, func() { actual, _ = reader.ReadCached(writeID, BlockSize+2, 3) }))
	require.Equal(t, "234", string(actual))
	_, found := reader.ReadCached(writeID, BlockSize+8, 3)
	require.False(t, found)
}
